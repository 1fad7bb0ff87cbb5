# Bug 21: a gateway on an empty disk called a final block "not final yet"

**Fixed.**

**How it showed.** With `wait_ms`, a wiped gateway that could not reach the network answered 404 for an old final block.
For the same reason the event stream of a gateway that was cut off never ended.

**Cause.** After the wait it answered from its own ledger, which proves only what *is* final. Without a wait it
passed on the word of twelve validators, who can all be liars.

**Fix.** `gateway/src/proofs.rs` is the one place that says `not-final` of a block that may still become final, by id or by number.
It needs a final tip below that number, which a third and one give just then. Otherwise the answer is 503, and after 30 s of
those a stream ends. A block that is alive on an old disk gets 503, not `received`, until the gateway has caught up with it.

The gateway's other answers were gone through with it, and a page of the manual then listed them:

- **Bug 15.** It believed a named parent's stage. Now it takes only the header from the network, and signs only on the newest block that is alive
  here, or on the agreed tip. Any other parent can only be that of a repeat or a fork. A chain's tips and terms take a third and one, where four sufficed.
- **Bug 16.** It says `unknown-parent` only while the chain's first proof still exists. Later the answer is 410, which claims nothing.
  A repeat is compared with the final block before any loser that an old disk has alive.
- **Bug 22.** It kept the greatest height that the middle one of five validators ever gave, and three liars also decided its readiness.
  `pulse.rs` now keeps every validator's last word, and gives what a third and one reach.
- A gateway that is not ready no longer refuses a post by terms that may be old.

**Tests.** `a_gateway_with_an_empty_disk_does_not_call_an_old_block_not_final` in `cli/tests/true_answers.rs`; `builds_on` and `false_height`
in `client/tests/crowds.rs`; and `gateway/tests/gateway/answers.rs`, whose five tests failed before the fixes. One has 199 liars among 600.

**Cost.** `not-final` and a chain's tips take at least 201 requests among 600 validators, and are 503 without them. A gateway asks for up to
75 statuses a second, where it asked for 10. Among 600 its height is about 3 s old, and it notices a stall up to 8 s later than before.

## The second reading

Twelve liars could still make a gateway say `not-final`, of a saved or final block's *bundle*, and of a chain's rules. The library takes that code from a few validators without confirming it.
No honest validator gives it for those questions, so it now counts as a lie there. `liars_cannot_make_a_bundle_or_the_rules_not_final` failed before.
The proofs, the choice of a parent and `pulse.rs` held, by reading.

**Who found it.** The review of commit 5a09828.
