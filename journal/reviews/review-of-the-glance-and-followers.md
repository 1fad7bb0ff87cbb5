# Review of the glance, quick proofs at a gateway, followers and measured times

A model that wrote none of it read the code, and played a release build of ee17919b among four honest validators, once for each row.
Nothing was lost. The scripts were not kept, and none was run against a planted bug.

## Found

| | how | |
|---|---|---|
| A gateway takes back a quick `final` ([2500](../bugs/bug-2500-a-quick-final-expires.md)) | Played twice | It is killed before the ruling, and returns when the proofs have expired. It then says `expired`. That needs no second producer: its own queued children are enough |
| `rules?number=0` at a follower | Played | 503, "the archive is still being filled", although it is whole. No retry can succeed |
| A follower keeps a source's forged blocks | Played | If they come without proofs, it stores them and serves their bundles under their own ids. It never calls them final |
| A measured time can make a sound block lapse | Read | The gateway and two backers are quick, and two thirds take over 2.5 times as long. Only a backers' refusal makes the gateway wary, so the repeat is measured alike. "Never drop it" in `timing.rs` is too strong. Among four, two backers leave too few |

## Played, and held

| | |
|---|---|
| Orders that race posts | 12 suspensions under two posters. All 119 posts that began during one got 403, and all 297 with a 200 became final. Each first post after 10 upgrades had the new rules |
| Two gateways | 40 siblings of a block that the other had just had saved or made final all got 409. Here and above, the gateway was often paused until its post was waiting |
| A quick `final`, then a restart, an old folder or a twin | In 24 rounds neither stage nor tip went back. These rounds missed [2643](../bugs/bug-2643-a-tip-behind-a-quick-proof.md) |
| A follower | It has no route for posts or messages, and writes no key or token. It refuses a folder with a queue, whose block then became final. Swapped bundles and proofs from a source never reached its history |
| Measured times | Six blocks that declared 20 to 321 ms, each posted at two gateways, some just after a restart of everything, were final under one id each |

## Only read, with no find

The glance against liars and across epochs. Backers' sums: an approval reaches them only after a valid verdict, and they make the same certificate as a collector. Eager checks only add checkers.
The line `alone` needs a verified certificate, and counts once for a block. A liar can use it to have honest backers avoided, which costs time.

## Changed tests

Each list was read beside its diff from 8558b56c, and the gateway's from 075d4329 to 1c81efc7. None was run.

| test | verdict |
|---|---|
| The judge's `vouched`, `certain`, `fresh`, `onward` and `pages` | **Milder** until the ruling, as listed |
| `queued` | **Milder than listed.** It excuses a 410 to any post that never got a 200, and not only to the first under new rules |
| `minute`, `included` and `unbeaten` in the crossed acts | **Milder** than in other acts. A team that always loses is never late |
| The outside check's promise 16 | **Milder,** as listed |
| `final_under_its_first_id` | **Milder,** as listed. With the deleted unit test, neither shows a block that gets its first id back after another |
| `expiry.rs` | **Milder,** as listed. A twin's children are also checked only through the next post's parent |
| `a_queue_is_listed_and_shortened` | **Milder, and in no list.** It demanded that `queue drop` frees a stored block's place. Now only blocks that validators lack must stay dropped. `docs/operating.md` still says that it frees the place |
| `a_block_that_a_gateway_calls_refused_…` | **Milder.** Its second read may be a 503, and then checks nothing |
| The simulator's wait for every 200 | Slightly milder. Its workload gained a replacement after seed 159 had failed. That is what the manual tells a team to do |
| `a_silent_epoch_is_waited_for_unless_…` | Slightly milder. Its last post comes 5 s later |
| The rest of these lists, and all of the revivals' and Ethereum's | As strict |
| In no list: ethers' wait in `clients.test.mjs`, the command in `revive`, and the first event of `a_look_goes_on_beside_the_upload` | As strict |
