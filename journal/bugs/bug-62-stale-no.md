---
summary: "A validator that was just cut off, or on an empty disk, denied what exists, and gave old tips."
---

# Bug 62: A validator that was just cut off, or on an empty disk, denied what exists

**Fixed,** in three steps: a validator's denials, a gateway's, and then [every answer that can go stale](#the-rest-certain-by-default). The first two sections describe the code before the last step.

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

**What was left.** For 12 s a validator that is cut off still gives the tips, terms, lists and stages that it last knew, with 200. Together with a third who lie or lag as well, it can make a command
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

Two things were left there. A stage before an end may be old, though the block has come at least so far. And a post that is *taken* goes by an ordinary look, so it can get 200 and then end as `dropped`, or lose to another producer's block.
To confirm those as well would make every block of every chain cause a question, and add up to 2.4 s to each.

## The rest: certain by default

An old tip with 200 is a wrong answer, and whoever asks plainly should not need to know of an option. So the default is turned round, and `current=true` is gone. It is ignored if it is sent.

**Validators** consult a quorum before they give a chain, its rules, the start of its events, a stage before an end, the lists of chains, validators, disputes and offences, relay headers without `to`,
an answer on admission, or the rejection of a chain update. `hint=true` skips that for the reads. Ends, proofs and bundles never needed it.
`/v1/status`, `/metrics`, `/v1/checks`, `/held` and the explorer are a validator's account of itself, so an operator can still see one that is cut off. Its refusals of hand-ins and candidates claim nothing, as before.

**The library** is certain unless it is `polling()` or `hasty()`, and so are the commands. Deliveries, waits, and the looks of a command that waits for its chain update ask for hints.
Such a look cannot mislead: a state in which the update's place is taken is newer than the command's start.

Reading that code showed a second road to an old stage. If few honest validators answered, `Client::block` gave the earliest stage that a third and one had reached, which liars alone could set. That is now only a hint.

**A gateway** asks for a hint twice a second, and its ledger takes nothing from the answer. News causes a certain look, and so does every post. That made the separate confirmation of refusals needless, and it is gone.
The stage of one of its own blocks is confirmed by the network, or else the answer is 503. `hint=true` gives the stage on its disk. The answer to a post still says only how far the block has come at least.

**The tests.** In `sim/tests/denials.rs`, the four `…gives_no_old_…` and `…rejects_nothing_by_old_terms`. `client/tests/thirds/lagging.rs`. In `gateway/tests/gateway/lagging.rs`, `an_old_tip_takes_no_post` and
`a_stage_that_nobody_confirms_is_given_only_as_a_hint`.

**The cost.**

- Each such answer, and each post to a gateway, takes a round trip more, and up to 2.4 s more among 600. It is 503 while no quorum answers. Before, a gateway took posts for some seconds into an outage.
- Among 600, sixty gateways that each post every 6 s keep most validators asking at their limit, of about 500 small messages a second each. Strangers could do that already. Producers that use the library's deliveries cause no question unless the terms refuse a block.
- A gateway's status of a block that is only `received` now makes validators look it up. It is 503 where they cannot tell, as in [bug 123](bug-123-a-losers-stage.md).

The figures for 600 are computed, and were not measured.

**What failed on the way.** Taking that fallback from `Client::block` first took the settled stages with it, which the existing tests caught. `a_network_that_fails` relied on a gateway that takes posts without a quorum, and [was changed](../reviews/changed-tests.md#with-the-rest-of-bug-62).

At first a reader's question waited for the next tick, so a gateway took at most ten posts a second. The check of the promises found that: four acts broke the 60 s. The question now goes out as soon as its pace allows,
and 100 posts in a row take 1.8 s among four validators (`questions_in_a_row_do_not_each_wait_for_a_tick`, which counts 30 answers in 30 ticks with that change taken out, and needs 41). Among 600 the pace remains, so a gateway takes about one post in 2.4 s.
