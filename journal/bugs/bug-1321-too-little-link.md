# Bug 1321: With a third of the link that the load needs, accepted blocks wait over 60 s

**Fixed in part.** No answer is wrong. The work on [bug 1320](bug-1320-lax-backers.md) found it, in a control without liars.

**How it showed.** 28 simulated validators on links of 10 Mbit/s are offered 24 blocks of 1 to 2 MB every 6 s. On three seeds, accepted blocks waited up to 75, 64 and 97 s.

**The cause,** in part, is that fetches for surplus checks took the links from needed ones. [Putting those last](../decisions/capacity/surplus-checks-and-a-slow-lead.md) gives 52, 50 and 63 s. That page has every try, and the cost.

**The test** is `accepted_blocks_end_within_a_minute_with_too_little_link` in `sim/late_scenarios`, on the first seed. What is left belongs to [bug 38](bug-38-thin-links.md).

A first burst is accepted before any producer has seen the shortage. With 48 blocks of 1 MB on links of 6 Mbit/s, one waited 77 s.
`a_first_burst_ends_within_a_minute_of_its_acceptance_with_far_too_little_link`, in `sim/shortages`, is expected to fail.

## An attempt at the first burst, which failed

The burst needs about 30 s of the links. But a producer adds two backers whenever its block is overdue, so each block was uploaded over eleven times, and all uploads share the links until nearly the end.
Backers also sent each chunk 24 times, since the sample for a repeat is nearly all of a small network.

Each row is one simulated run of [`thin-burst`](../../experiments/lax-backers/README.md), in seconds. A second figure is of another seed.

| try | longest wait from acceptance | from the due time |
|---|---|---|
| none | 75, 74 | 93, 94 |
| a repeat's sample has at most 200 kB | 67, 79 | 85, and one block was never final |
| the first repeat of a large block comes after 11 s | 67 | 88 |
| every repeat of any kind comes after 10 s, and not 2 | 58 | 82 |
| a late backer that is the first to have the bundle sends all chunks | 75 | 93 |
| that, and later backers wait longer, or ask for votes first | 76 to 81 | 91 or more |
| a backer refuses while its own chunks have been unanswered for a second | 74 | 91 |
| the small sample, and that refusal | **56, 59** | 78, 79 |
| the same, but only an overloaded backer refuses | 58 | 79 |
| the small sample, and a backer refuses once over a third have answered slowly | 66 | 78 |
| the small sample, and the producer adds backers only every 4 s | 81 | 92 |
| the small sample, and it adds spares only every 12 s | 67 | 80 |

The rows under 60 s were left out. Slow repeats make every lost message cost 10 s. And a hostile producer can have holders refuse its chunks, by using up its chain's tokens there. Its honest backers would then refuse all other chains.
Slow answers cannot be forged like that, but they come too late.

**Left to try:** a backer reads a few uploads at a time, so that the first blocks are saved before their producers add copies. That needs a rule against slow senders, in the HTTP server and in the simulator.
The simulator also overstates the waste, since its producers [finish every upload](bug-852-uploads-outlive-their-use.md).
