# Bug 1642: nothing limited the rate of posts

**Fixed in part.** The manual admitted it.

Only reads were counted, so one address could keep the API's threads busy with posts, with probes, or with reads that were refused.

| option | why, or why not |
|---|---|
| Refuse posts beyond a rate | Behind a proxy on another machine, a stranger could then shut every producer out. |
| Delay the answers to bad posts | The work is done by then, and replayed posts are not bad. |
| Have an address's requests take turns of 1 ms beyond its allowance | Chosen. Others never wait, and who shares that address waits one turn for each connection. |

Sixteen connections pipelined bad hand-ins at one of four validators for 10 s, once before and once after. It answered 49,000 a second on 1.2 cores, and now 1,400 on 0.2.

**The test** is `a_flood_of_posts_is_slowed_and_none_is_refused`.

**Lookups.** One address may read 1,000 times a second, and all clients together may start 500 lookups. So one could deny everybody else every block that the validator had to ask its peers for.
An address that takes under a sixteenth of the rate now has a reserve of half a second's lookups, and the same for asking everybody. The rate is as before.
On four real validators, one address asked for unknown blocks 1,300 times a second for 15 s. Another was refused 32 of 113 reads before, and none of 105 afterwards.
The test is `a_flood_from_one_address_leaves_lookups_for_another`.

**Connections.** Three limits were weighed, and none was kept. To refuse them lets a stranger shut out the producers behind its proxy. To delay them brings bug 1591 back.
To count only those without a request is evaded by one request on each. `an_address_cannot_open_connections_at_any_rate` is expected to fail.
[A later try](../../experiments/doubts-and-outages/boot-clock-and-connections.patch) counted each connection as a post. Refusing those beyond the allowance met that test, but failed the test that no post is refused, and that of bug 1591.
Delaying them passed those two, but still served every connection. We did not play bug 1591's flood against it.

**What stays.** Opening connections is not limited, [nor are refusals](bug-1591-refusals-held-connections.md), and a proxy on the same machine must limit its own callers.
