# Bug 52: after a pause a gateway decided posts by old terms

**Fixed.**

**How it showed.** A tester of the clients paused a gateway for 20 s, among 13 validators that were 300 ms away. A post that arrived as it resumed got 200 for a sibling of a final block,
403 for a chain that had been resumed, or 409 after an upgrade. Nobody lied.

**Cause.** Readiness needed only the validators' word that the relay chain moves, which takes one round trip. A look at the chain that finds news takes two. A post waited 500 ms for its own look,
and then went on with whatever terms there were.

**Fix.** The gateway notes when its last successful look *began*. A new block is signed or refused only by a look that began after the post arrived. The post waits up to 5 s for one, and then gets 503.
With no look in 10 s the gateway is not ready, and its next look asks a third and one at once, so that four liars cannot confirm old terms. If validators deny the rules that the terms name, the post gets 503.
A repeat of a block that was taken is answered as before, since that needs no terms.

**Tests.** `gateway/tests/gateway/old_terms.rs`. In place of a pause, the validators answer for their status and not for the chain. All three fail without the fix. The tester's three cases hold on real processes.

**Cost.** Where looks take over a second, a post can wait for one, and where they take 5 s it gets 503. A change that synced validators lag behind can still be unseen (bug 62).

**What a second tester broke.** A post that was sent just after `chain resume` had ended still got 403, since the first fix took a look from up to 2 s before the post. The look must now begin after the post has arrived.
`a_look_from_just_before_a_post_refuses_nothing` failed before. Every new block now waits for one whole look.
With validators 300 ms away a tester then measured 1.2 s for a post. With 4 of 13 paused it took up to 7.7 s, and one post of 14 got 503.
