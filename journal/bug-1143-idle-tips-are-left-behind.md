# Bug 1143: Retirement leaves an idle chain's proof behind

**Open.** The second test of the operator's tools at 17f47d9e found it. If all new validators are down until the old ones retire, nobody serves an idle chain's newest proof.

It showed in two runs of two. Retirement does not wait for the new validators' fetch, and nothing reads `retired.HASH.json`.

No fix has been tried, and no test of CI shows it yet.
