# Bug 1401: The end of a full queue waits over a minute

**Open.** [The review of the milder checks](milder-checks.md) found it on real processes, by judging a record of the case `crossings` as before 653750e7. No fix has been tried.

**How it showed.** Counted from their posts, 34 of 4,199 blocks waited 60 to 63.4 s with a quorum. That was one run on crowded cores. The run that led to 653750e7 had 68 s.

**The likely cause.** A gateway takes 78 blocks of a chain that reserves one a second.

**To show it,** set `WINDOW` to `AHEAD` in `testing/promises/changes.py`. No tier of CI does.
