# Bug 1587: A post got 200 for the same body with other messages

**Fixed.** The test of the gateway's fixes at 16a10202 found it. Two bundles with one body, which took one message and two, both got 200 `final` with the first one's id.

**The cause.** [The fix of 1524](bug-1524-a-repeat-with-mail.md) counted any envelope around the same body as a repeat.

| option | |
|---|---|
| 409 `wrong-parent`, as before 1524 | A team then sends its body again on the tip, whenever a message arrives between two tries. |
| 200 if only the time differs | It ignores a `time_ms` that was asked for, and still refuses a team that asked for nothing. |
| **Go by what `/prepare` was asked for** | Chosen. |

**The fix,** in `gateway/src/wishes.rs`. A second bundle stands for the first only if this gateway prepared it, and they differ in nothing that its caller chose.
Any other gets 409 `wrong-mail`, after which the manual has a team prepare again. That gives the first block's bundle, and `lattice-take` says what it takes.

**The tests** are the cases `same_body_other_messages` and `mail_answers`, which demands its 409 again. Both failed before.

**The cost.** A restart between the two steps costs one more request.
