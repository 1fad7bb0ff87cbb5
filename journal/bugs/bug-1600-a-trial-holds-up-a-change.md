# Bug 1600: a trial holds up a change of validators

**Fixed in part.** The manual admitted it. A chain moves only once its trials have ended, and only fuel bounds those. Until then the new epoch took no registration, no new limits for any chain, and no further change.

**The fix.** From [version 3](../decisions/epochs-and-versions/switching-on-a-rule.md) on, the registrar can change the allowance of every chain that has arrived. That wait was needless: an adoption freezes the allowances, so the room of the chains that are away is known.
`a_trial_in_the_last_epoch_holds_up_no_other_chains_limits_and_keeps_its_own_room` shows both versions. Each such order costs a pass over the chains that are away.

Registrations are taken in the same way once the closing has arrived, since the last epoch can then take no more names. From then on servers call a name unknown unless it is away.
`a_trial_in_the_last_epoch_holds_up_no_registration` failed before.

**What is left.** The chain itself and the next change still wait. `a_trial_in_the_last_epoch_holds_up_no_further_change` is expected to fail. No block is lost or wrongly final by it, and other chains' blocks go on.

| option | why not |
|---|---|
| End a closed epoch's trials after an hour | Liars could back an invalid block behind an hour of slow ones, and keep their standing. Punishments are promised to outlast a change. |
| Move the chain, and send the punishment after it | A settled epoch would have to hear the old keys, which could then disable anybody. |

A valid block whose run always faults holds a change up for good. That takes a defect in the executor, and a corrected program ends it without any change.
