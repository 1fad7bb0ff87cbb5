# A post gets 200 only once validators hold its block

A post used to get 200 once it was on the gateway's disk. A tester wiped that disk, and a sibling became final ([bug 4002](../../bugs/bug-4002-a-200-rests-on-one-disk.md)). A gateway with a new disk already takes up every stored block, so only the answer had to wait for that.

## What it does

By default a post waits until its block is stored, and so is each ancestor that is not included. A child is handed in beside its parent and can be stored first, but a new disk could do nothing with it alone. The core's reply is the same as before, and the wait is the one that `wait=saved` had.

We decided these by reading, and built only the chosen ones.

| question | chosen | not chosen, and why |
|---|---|---|
| What does a post get if its block is not stored in time? | 202, with its id and `waiting_for`. | 503 would say that it is not taken. 500 would hide the id that its child needs. |
| After how long? | 20 s, or as soon as the gateway finds that nothing reaches the backers. | Other waits take a minute. But a post could already be held for 20 s, so teams' time limits allow for that. |
| What does `wait=received` get if the block is stored already? | 202, with its true stage. | With 200, a first post's code would depend on a race. |
| May a block fail during the wait? | Yes, with 422 or 410, as in any wait. | It used to get 200, and fail later. |
| What do our own producers ask for? | The Ethereum node, the drill and the example ask for `received`, since they post ahead. Payments and the tutorial wait for `final`, as before. | |

## The cost

`testing/promises/post_speed.py --seconds 12 --query wait=…`: four validators, 100 ms from each other and from the gateway, with bundles of 16 kB. Each post awaits the last one's answer. The two were played in turn, on two cores of a busy machine.

| `wait` | median post, in three runs | blocks of 120 |
|---|---|---|
| `received`, the old default | 120, 116 and 124 ms | 99, 100 and 96 |
| `stored` | 328, 332 and 292 ms | 36, 36 and 41 |

That is three round trips in place of one: the look, the hand-in, and the backers' own to the holders. A chain with a block in 6 s does not notice. A block that would wait long for its chain's rate is not stored meanwhile, so its post takes the 20 s and gets 202.

## The tests

Most fault tests post a block in order to strike it on its way. With the new default they would have passed without testing that. So the harnesses ask for the early answer wherever a test names no wait. That of the promises uses `wait_ms=0`, which earlier releases take too.
