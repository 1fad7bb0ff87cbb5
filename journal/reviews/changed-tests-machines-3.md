# Tests that the leader's load changed

| test | why | now |
|---|---|---|
| `a_small_block_goes_straight_to_everybody` | It demanded that the importer itself sends such a block, which now leaves with the leader's vote | One test demands that exactly that block is left for the bridge, and no piece is sent. Another, that the bridge sends it just before the vote |
| Drills on several hosts | Their audit of the relay chain took 0.15 of each machine's 2 cores | It runs after the load, and checks the same. Waits are shorter for it, so figures from before are not quite comparable |

`a_wiped_validator_recovers_although_a_liar_gives_the_worst_answers` is new. It shows again what `they_sign_nothing_until_every_one_of_the_others_has_answered` stopped showing, for at most a third faulty.
