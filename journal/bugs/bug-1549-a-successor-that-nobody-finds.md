# Bug 1549: A change completed although no client could find the new validators

**Fixed.** The second test of the operator's tools found it. All planned URLs led nowhere, and the operators mended that with `lattice move`. The old epoch closed, and its gateways gave 503 for good.
The same befell a sleeping gateway if all new validators moved after an ordinary change.

**The cause.** A closing names only the URLs that were endorsed, and clients tried no others. The check of [bug 1300](bug-1300-unreachable-successor.md) followed moves, which those clients could not learn.

**The fix** has two parts, and changes no rule of the relay chain.

- The signal is passed on only if a third and one also answer at their endorsed URLs. So the old validators can find an honest one when they close.
- From then on each old validator keeps the new genesis and its validators' signed moves, in `later-locations.json`. It gives them at `/v1/change/genesis?later=true` and `/v1/change/locations?later=true`.
  A client verifies both before it calls anybody, so a liar chooses no URL. Retirement uses the same file.

**Not chosen.** To put the moves into the signal needs a new rule, and misses all that come after the closing.

**The tests** are `moves_do_not_close_an_epoch_whose_planned_urls_lead_nowhere` and `an_old_genesis_finds_the_next_epoch_after_all_of_that_has_moved`.

**The cost.** A closed epoch's validator makes about six small requests every 2 s. A plan with over two thirds of its URLs wrong must be made again. Old validators of 17f47d9e pass no moves on.
