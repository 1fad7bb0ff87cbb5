# Bug 2561: Wiped validators could help to replace a settled block

**Fixed.** No release had it. A review of [settled states](../decisions/consensus/settled-states.md) found it by reading.

**The attack,** among 600. Liars show a notarization to three honest validators, who send intents and are wiped. Then 197 liars claim to be fenced, so the three vote without a nonce (R12), and skip that view.
The liars and half of the other honest validators complete the intents, and the liars and the other half the skip. They then know a height's beacon before its block is chosen.

**The cause.** R12's fallback was safe because an intent bound nobody.

**The fix.** An answer says which view its sender has skipped last. A fenced validator votes without a nonce only once those who have skipped the next view share an honest validator with every quorum.

| not chosen | why |
|---|---|
| Whoever answers promises to send no intent | Liars could ask without end |
| A sum does not count the signers who have greeted us lately | A validator that is behind cannot tell for how many views, and a restart forgets it |

**The test** is `they_skip_no_view_whose_intents_could_still_add_up`. It tests that condition, and does not play the whole attack. **The cost** is one deadline more when a third is fenced.
