# Bug 3032: a bundle that a revival has lost gets 410 within its day

**Open.** The act `ethereum` showed it with seed 1, on cba5358c. It takes the loss of over a third of the disks.

Two of four validators lost their disks, and the network was revived with block 50 as the Ethereum chain's tip. The producer's archive had the bundle of block 47, but the follower's gateway never got it from the validators.
Probably only three had stored its chunks, and two of those were wiped. That loss is documented. We could not confirm it, since the act looks only for the other chains' chunks, and deletes the disks at its end.

The follower's gateway logged that the bundle had expired, and answered 410 `no-record`, although the block was final and a few minutes old (P37). Its Ethereum node was wiped later, and then waited at block 47 until the act gave up after two minutes.

Importing the producer's archive should mend that. It was not tried here.
