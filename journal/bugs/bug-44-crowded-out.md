# Bug 44: a producer was kept out of its own places at a backer

**Fixed.**

**How it showed.** A tester found two roads. A lying backer that had a header, and was behind the same proxy as the producer, kept the chain's 32 places, and the block missed its 60 s in four runs of five.
And 59 hostile chains that renewed their uploads kept a large bundle out.

**Cause.** Anybody can replay a header, so places were shared out by address. And the memory for arriving bundles went by each upload's age and size. An upload that is begun anew never gets old,
and an honest bundle of 5 MB was the largest, so it gave way to all others.

**Fix.**

- A hand-in carries a *pass*: a producer's signature on the block's id and the backer's index (`http/src/pass.rs`). Only that backer sees it, so it need not be fresh. Hand-ins with a pass have the chain's places to themselves,
  and three quarters of its reserved connections, and they skip the screening of bundles. Those without one have as many places again, and all of them together count as one chain for memory.
- When that memory is full, chains stand in a line for room for one bundle (`http/src/server/line.rs`). A chain goes to the back whenever an upload of its own ends, unless it was refused or cut off by a chain ahead.
  It may cut off the chain that is last. The first 50 who hold room are therefore never cut off in their first 10 s, and so must go to the back, and a chain that is kept out comes to the front.

**Tests.** All three in `cli/crowded_out`, of which the race is no longer ignored. `node/src/api/places.rs` has the 59 chains, and two more tests of who is cut off. `sim/http` has wrong passes, and both routes.

**Cost.** One signature and its check for each hand-in, and 260 bytes. A `Draft` holds its producer's key. `Client::hand_in`, which has only a header, shows no pass.
Whoever can read a producer's requests can replay its passes until the block is included. That is the backer's own proxy, or somebody on the path, and both could drop the request as well.

**What failed on the way.** The plan was room for one bundle of each chain, but 1,024 chains would need 5 GB. A first line sent a chain back once it had held room for 10 s in all.
It passed the tests, but an honest chain then pays for the attempts in which it was cut off, and attackers who time their own turns stay ahead of it.
At first only hand-ins with a pass got reserved connections, and `a_network_among_strangers` showed that idle strangers then cut the others off.

**Who found it.** The review of commit 5a09828.
