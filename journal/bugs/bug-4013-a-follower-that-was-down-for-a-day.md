# Bug 4013: a follower that was down for a day lacks those blocks

**Open.** An outside tester who checked recorded runs showed it on real processes: the follower gives 410, although the producing gateway's archive has the blocks.

**The cause.** Validators have forgotten those bundles, and the follower knows nobody else. The network has no list of archives, and a gateway's archive is behind its token.

A follower with `--from` does get such blocks, by itself and at any later time, and an import brings them too. Without either, no change to the follower can help: the bytes exist only on a machine whose address and token it does not have.

| option | why not |
|---|---|
| Validators keep a bundle until every archive has it | They know no archives, and one that never returns would fill their disks |
| A chain's terms list its archives | It is a new feature. Producers' gateways would have to serve strangers, and every follower would call addresses that an owner has chosen |
| Answer 503 for ever | The follower's 410 means "ask an archive", which is true |

**The test** is the case `a_follower_that_was_down_for_a_day`, which is expected to fail.
