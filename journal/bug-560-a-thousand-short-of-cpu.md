# Bug 560: a thousand validators that are short of CPU break the 60 s under attack

**Open.** In `full-thousand-malicious` on 150 machines of 4 cores, the longest wait was 68 s in both runs of c1d756ad, where 21 and 31 of 2,877 blocks took over 60 s. Five earlier runs gave 66 to 85 s. Every block became final, and nothing was wrong but the time.
Each validator has 0.6 cores there, where the fitted genesis states two workers.

Two things made the shortage worse. Relay blocks needed longer than the deadline, which grew only after 13 time-outs. And a small block whose backers do not serve it costs each checker hundreds of messages.
[The runs](full-load-fourth-round.md) have both, and what was changed. No test on one machine shows the bug.
