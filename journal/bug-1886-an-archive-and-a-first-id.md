# Bug 1886: An archive calls a final id dropped

**Open.** The test of the gateway's fixes at 9adacbd8 found it. A block was dropped among five validators, and a standby made it final under its first id among four. Once its bundle had expired, the first gateway gave 410 for a proof that it has.

**The cause.** Reads map an id to its twin before they look in the archive, and [only a post ends that mapping](bug-1925-a-first-id-comes-back.md). No fix has been tried.

**The test** is the case `archived_under_its_first_id`, which writes the mapping itself, and is expected to fail.
