# Bug 357: `change unseal` failed if it had been killed with its work done

**Fixed.** Its last step deleted the noted terms, so a repeat said that `change seal` comes first. Nothing was lost. The carry-over's test, which kills each command ever later, met it once in three runs.

The terms are now renamed. A repeat reads them, gives no order, and only checks that every chain which had fuel has it again. To restore the fuel again would have been simpler, but could undo a later sealing from another folder, which may be signed.

**The test.** `a_network_of_the_first_release_is_carried_over_whole` repeats the command.
