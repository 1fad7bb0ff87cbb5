# Bug 1662: One liar could keep 50 Mbit/s of every validator busy for good

**Fixed.** [The design of help](../decisions/storage/peers-rebuild.md) named it as its price.

**The cause.** A helper began a new sweep of its share as soon as the last had ended, for as long as anybody wished for blocks.

**The fix.** Each asker has a ration of five rounds, and gets four back in a day. A round counts only if the asker wishes for something in it. Beyond its ration a validator rebuilds for itself, which is slower and as safe.

A round is one share of a day's blocks. So among 600, one liar can have each helper download 4/600 of a day's bundles in a day. At full load that is 80 minutes at 50 Mbit/s, by calculation.

**Not chosen.** One ration for all askers would let a liar use up an honest new disk's help. So each further liar adds its own, and among 600 at full load 18 who take turns fill the day. They look just like 18 new disks, and help still pauses under overload.

**The test.** In `a_liar_gets_the_help_of_a_few_new_disks_in_a_day_and_uses_up_nobody_elses`, a share of one block was rebuilt 21,600 times for the liar, and now is 8 times.

**The cost.** A validator that gets several new disks in one day may have to repair the later ones alone. A helper forgets the rations when it restarts.
