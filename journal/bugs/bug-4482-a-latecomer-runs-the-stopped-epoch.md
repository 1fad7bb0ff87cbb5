# Bug 4482: a latecomer whose service started first keeps running the stopped epoch's validator

**Open.** We saw no loss and no wrong answer. Latecomers are under a third, so they finalize nothing in the stopped epoch.

An outside tester of upgrades found it, in every run. Three of four operators revived a network. The fourth's service started and found the revival, and its operator then ran `migrate join`. The service still started the stopped epoch's validator beside the new one. That writes in the old data directory, and never retires, since its epoch never closes.

**The cause.** `join` finds the revived epoch's configuration, adds the old chunks, and returns. It writes no note of leaving for the stopped epoch, and leaves that configuration in place.

We have not tried a fix. The service could start no validator of an epoch that one of its others has revived, which would also cover a latecomer who never joins. It must keep that data until `join` has read it.

The case `a_latecomer_leaves_the_stopped_epoch` is expected to fail.
