# Bug 2521: A guessed line was passed on, so a standby called a final body lost

**Fixed.** It had only been reasoned, and we hoped to prove it impossible. The case `gap_in_a_queue_of_version_3` showed it at its first try, in 20 s.

**How it showed.** A queue of version 3 crossed without the file of block 19, and validators stored blocks 20 to 22. A standby then made all four bodies final. Asked about the first gateway's block 21, it answered `lost_to`.

**The cause.** Block 20 got a guessed line, which its header shows. Block 21 built on that, and looked like any other block.

| option | verdict |
|---|---|
| Walk each header's ancestors before calling it lost | The first may be gone, and every true loss would pay for the walk |
| Hand in nothing above a gap | Those blocks would have one copy, and their first gateway still has to remember the guess |
| **Each block above a gap begins a line of its own** | Chosen. Every header shows its own guess, and the gateway's memory of guesses is deleted |

Such blocks can never be included. They get their true lines when the gap is filled. If another gateway makes their bodies final first, they end as `expired`, which claims nothing.
The core has the same rule, and `a_guessed_line_makes_no_post_lost`.
