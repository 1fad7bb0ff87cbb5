---
summary: "The patience learned only from blocks that came in time, so quick liars kept it too short."
---

# Bug 741: Quick liars kept the patience below what honest blocks needed

**Open.** It is mostly mended, and was found before the hurry was released.

**How it showed.** A reviewer let honest blocks take 1 s in a hurry, while six liars among 19 stayed quick. 31 honest views in a row were skipped, and none succeeded for 22.5 s.

**The cause.** The median took only blocks that were notarized, and those were the liars'. We had relied on the deadline's counts, which take about 45 views against quick liars.

**The fix,** in `policy/src/hurry.rs`. A view that is cut short counts as a block that took a whole deadline. After six of those in eight views, older blocks are forgotten.
The same case now loses 11 honest views, and has a gap of 7.4 s. Without the forgetting, a second median of eight let the patience fall again and again.

**What is left.** The reviewer's test allows six, and is expected to fail. A slow block looks like a withheld one, so only the share of such views tells: two thirds against one third.
A rule that decides sooner is also set off more often by stalling leaders, who then get whole deadlines. Six of eight are hostile once in 50 times, and six of ten once in 13.
