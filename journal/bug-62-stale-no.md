# Bug 62: A validator that was just cut off, or on an empty disk, denied what exists

**Fixed in part.** A validator's denials are now certain, and so are a gateway's denials, tips and terms. The tips that a validator gives, and anybody's stages before an end, can still be 12 s old.

**How it showed.** A tester of the validators found it on real processes. For the first 12 s of a cut, a validator said `unknown-chain` of a chain that had been
registered meanwhile, and `not-final` of a final block. On an empty disk, while not ready, it said `unknown-block` of relay block 1, and listed no relay headers.

**The cause.** "Current within 12 s" ([bug 19](bug-19-stale-and-ready.md)) was taken for certainty. The two relay routes did not look at readiness at all.

**The fix.** A read that would say `unknown-chain` or `not-final`, or deny a relay height, first has the validator ask everybody for the highest block that they have voted to
finalize. It waits until it has reached the heights that a quorum named, and reads again. Any quorum that finalized more shares an honest member with that one.
After 4 s the answer is 503. A question that was open when the request came does not count, since its answers may be older.
A relay block that is missing below the newest height is denied only by a validator that is ready, and means only that it does not hold it.

All who wait share the next question. One is open at a time, for up to 3 s, and they are 6 ms apart for each member of a quorum: 2.4 s among 600.
So strangers who poll every validator make each send about 500 small messages a second, at any size.

The library polls for `not-final` all the time, and only asks again. Those polls carry `hint=true`, and cause no question. Nor does a stream of events once it is open.

**The tests.** `sim/tests/denials.rs` has both faults, and shows that a true "no" is still given. `freshness/tests.rs` has the open question and the pace. The tester's case holds.

**The cost.** A "no" takes a tick of 100 ms and a round trip, and up to 2.4 s more among 600 if others are asking. It is 503 while no quorum answers.
A "no" that the library confirms with 201 of 600 validators causes about 240,000 small messages. Producers and gateways that deliver blocks cause none. The cost at 600 is computed, and was not measured.

**What is left.** For 12 s a validator that is cut off still gives the tips, terms, lists and stages that it last knew, with 200. Together with a third who lie or lag as well, it can make a command
repeat them. The same question would cure it, and `/v1/chains/{name}?current=true` does so on request.
It is not the default because every gateway reads its chain twice a second, and every delivery reads stages. Among 600, all validators would ask all the time,
which is 300,000 messages a second, and each such read would wait for up to 2.4 s. `a_validator_that_was_just_cut_off_gives_no_old_tip` shows it.
A shorter limit than 12 s only narrows the gap, and a validator's own vote in a new certificate proves nothing, since a liar can add a late vote to an old sum.

## At the gateway

A gateway repeated such an old tip, said `not-final` of a number above it, and refused posts by old terms. Now it asks with `current=true` whenever a client's answer rests on the chain:
for the chain itself, its rules, a `not-final`, and any refusal of a post by the terms or the rules. If the terms turn out to be old, the post gets 503 and the gateway takes the new ones.
Its own looks, twice a second, and its open streams of events cause no question.

`an_old_tip_is_not_repeated_and_denies_no_final_block` and `old_terms_refuse_no_post`, in `gateway/tests/gateway/lagging.rs`, failed before.

Each such answer costs what a validator's "no" costs: a tick and a round trip, and among 600 up to 2.4 s and about 240,000 small messages, by computation. It is 503 while no quorum answers.
Clients that poll a gateway can keep the validators at the pace that strangers already can.

Two things are left there. A stage before an end may be old, though the block has come at least so far. And a post that is *taken* goes by an ordinary look, so it can get 200 and then end as `dropped`, or lose to another producer's block.
To confirm those as well would make every block of every chain cause a question, and add up to 2.4 s to each.
