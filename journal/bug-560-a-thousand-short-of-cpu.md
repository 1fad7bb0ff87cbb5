# Bug 560: a thousand validators that are short of CPU break the 60 s under attack

**Open.** In `full-thousand-malicious` on 150 machines of 4 cores, the longest wait was 66 to 85 s in five runs. Every block became final, and nothing was wrong but the time.
Each validator has 0.6 cores there, where the fitted genesis states two workers.

Two things made the shortage worse. Relay blocks needed longer than the deadline, which grew only after 13 time-outs. And checkers gave up on slow backers, and asked hundreds of holders.
[The runs](full-load-fourth-round.md) have both, and what was changed. No test on one machine shows the bug.
