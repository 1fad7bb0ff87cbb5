---
topic: "Tests and reviews"
summary: "The tests that changed when a post came to be called lost only for a final block."
---

# Tests that changed with "final or lost"

[The decision](../decisions/gateway/final-or-lost.md) removed the 409 for a rival that is not final. Nobody else has checked this list yet.

| test | why | what replaces it | why that is as strict |
|---|---|---|---|
| Five gateway tests that post "a sibling" (`gaps`, `key_changes`, `lagging`, `lost_disks`, `repeats`), the expected failure of bug 1400, and the case `stored_under_a_new_key` | They demanded 409 for a rival that is only queued, stored or included | 503 `contested`. The helpers `patiently` and `post` stop at that answer | They showed that no sibling is signed. The five and the case now also check which block keeps it out |
| `stored_behind_a_rival` | It demanded 500, 503 and 409 before anything was final | `contested` for all three, and 409 with the winner's id afterwards | No answer frees a body early. The 500 rested on a quorum's lists, which are no longer read. A team repeats both 500 and 503 |
| `queued_behind_a_rival`, `beside_waiting_rivals`, `second_envelope_after_a_restart` | Expected failures | The marks are off. The first now demands `contested`, where anything but 409 passed | Stricter |
| `a_body_in_another_gateways_queue_is_not_refused` | It demanded no 413, which [no gateway can give](../bugs/bug-1622-refused-by-new-rules.md) | `a_refusal_by_new_limits_frees_no_body_that_another_gateway_has` | **It demands something else:** the 413 stays, frees nothing, and a team that keeps its parent learns that the body is final |
| `repeat_in_the_dark` | It demanded a stage that a gateway in the dark cannot know | The stage has `at_least`, a read gets 503, and the first answer without that mark is `final` | **It demands something else:** no stage is given as current that is not |
| `a_held_parent_that_is_invalid_is_called_wrong`, and two lines of `cli/tests/clients/blocks.rs` | They demanded 409 on a failed parent | 422 `parent-failed` | Nothing is signed, and the answer is as definite |
| `wish_after_a_backup` | A named `take` now gives another mark, so the two bundles differ in one byte | It posts the bundle whose `take` was named | The same fault, and the same `wrong-mail` |
| `fail_over` in `failover_cases.py` | It demanded `wrong-mail` for a bundle whose letters were left to the gateway, which was bug 1856 | 200 with the twin's id | `same_body_other_messages` and `two_takes_at_once` still demand 409 for a named `take` |
| `rival_like_an_envelope` | Its first `wrong-parent` was [a guess](../bugs/bug-2323-lost-after-an-undone-upgrade.md) | `wrong-mail`, then `wrong-parent` from `/prepare` | The rival still learns its end. The winner's team is checked too |
| Tests that made a rival by changing a head or a length (`endings`, `gaps`, two in `twins`, `thirds/epochs`, `deliveries/expiry`) | Such a header has the same line, and is a twin | The rival has another body, and the same head | A rival that only its line gives away is harder. `expiry` now plays both, and demands the ends that the tip's line proves |
| Two unit tests in `diagnosis.rs`, and `the_same_body_in_another_envelope_is_a_twin` | They called removed functions | `client/tests/thirds/lines.rs` | It has their cases, and demands `Twin` where "undetermined" passed |
| `losers_and_their_children_end_rightly` | `Refused` and `Orphaned` became `Lost` | `Lost`, with the winner's id | Stricter |
