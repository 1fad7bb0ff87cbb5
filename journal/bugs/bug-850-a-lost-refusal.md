---
summary: "A refusal was lost if its socket could not take it at once."
---

# Bug 850: A refusal was lost on a busy socket

**Fixed.** No answer was wrong, but a caller saw its connection close in place of the answer.

**How it showed.** In [`thin-links`](bug-38-thin-links.md#the-producers-own-link) the producers logged 2,220 hand-ins that ended without an answer in the first minute, and 1,043 refusals for overload. The backers' logs had refusals for the ones that we traced.

A producer holds a block's children back only while backers *say* that they are busy. So a child was accepted behind a parent that everybody refused, and waited 38 s from its acceptance.

**The cause.** A hand-in is refused before its body is read, which ends the connection. The server polls hyper without letting it shut the socket down, so that it can linger. Polled so, hyper calls such a connection done while the answer is still in its buffer.
The drill's emulated links make a write wait whenever the link is in use. A kernel's socket nearly always takes a short answer at once, so users will seldom have met this.

**The fix.** The server goes on polling while a write waits. The next run logged no such hand-in. It was not played without [bug 851](bug-851-a-queue-leaves-at-once.md)'s first fix, so its gain alone is not known.

**A wrong guess.** We expected it to cut long answers to `Connection: close` too. That half of the test passes without the fix.

**The test** is `an_answer_that_ends_its_connection_comes_whole_through_a_busy_socket`. Without the fix, 128 of over 9,000 bytes came.
