# Bug 1602: a liar that pads its votes escapes punishment

**Fixed in part.** The manual admitted it. Version 2, which lacked the fix, no longer runs. What is left is in the last paragraph.

One signature covers up to 256 verdicts, and is evidence only as a whole. The state keeps 2,048 verdicts of each validator. So eight padded votes in open trials fill that, and a ninth counts and leaves no evidence.
It changes no outcome, since those need two thirds. Backings, approvals and accusations are always kept.

**The fix.** Every vote that counts is kept. Beyond the limit, a ballot is taken only if each of its verdicts counts, once, and is an accusation or about a dispute or trial that is first in its chain.
So the excess is at most two small ballots for each chain and validator, and each is let go when its dispute ends. The first always can end, and then the next is first. An honest validator sees from the state that it is at the limit, and signs only those.

**The cost** falls on a validator with 2,048 kept verdicts. It votes in one chain's trials in turn, and signs again if one of its disputes ends while the ballot is on its way.

**The tests** are `a_liar_that_pads_its_votes_is_punished_for_a_false_one`, which failed before, and `a_validator_whose_kept_votes_are_full_still_votes_in_every_trial`.

These were ruled out on paper, and none was built.

| option | why not |
|---|---|
| Keep every vote | 200 liars and one chain's 256 trials add 118 MB to the state, and ten such chains pass the limit on a snapshot. |
| Count no vote beyond the limit | Honest votes in long trials can fill it too, and then no dispute ends. |
| Beyond it, count only votes without padding | An honest vote looks padded once some of its disputes have ended, so it would wait and be signed again, in just the floods that [already miss the minute](bug-212-dispute-flood-is-slow.md). The state would still grow with liars times trials. |
| Sign a Merkle root of the verdicts, and let anybody bring evidence after the outcome | It needs a new kind of vote, of entry and of offence, and validators that keep the votes which the state does not. |

The backers of a lapsed invalid block keep their standing until its trial ends. That has no fix, since nobody knows before then that they lied.
