# Bug 1321: With a third of the link that the load needs, accepted blocks wait over 60 s

**Fixed in part.** No answer is wrong. The work on [bug 1320](bug-1320-lax-backers.md) found it, in a control without liars.

**How it showed.** 28 simulated validators on links of 10 Mbit/s are offered 24 blocks of 1 to 2 MB every 6 s. On three seeds, accepted blocks waited up to 75, 64 and 97 s.

**The cause,** in part, is that fetches for surplus checks took the links from needed ones. [Putting those last](surplus-checks-and-a-slow-lead.md) gives 52, 50 and 63 s. That page has every try, and the cost.

**The test** is `accepted_blocks_end_within_a_minute_with_too_little_link` in `sim/late_scenarios`, on the first seed. What is left belongs to [bug 38](bug-38-thin-links.md).

A first burst is accepted before any producer has seen the shortage. With 48 blocks of 1 MB on links of 6 Mbit/s, one waited 77 s.
`a_first_burst_ends_within_a_minute_of_its_acceptance_with_far_too_little_link`, in `sim/shortages`, is expected to fail.
