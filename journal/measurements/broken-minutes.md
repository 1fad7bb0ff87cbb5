# Runs on real processes that broke the 60 s, up to the first release

Every review broke the promise by attack, with waits of 71 to 254 s.
The failures below were under load, on machines with little or nothing to spare. In them nothing wrong became final, and nothing was lost. They are a record of older commits, and not a list of what is open.

- In `full-third-malicious` on 64 machines, on 67e4bc7, 46 of 2,240 blocks took over 60 s, and one 111 s.
  The scenario had passed on earlier code and faster machines. [Two likely causes were removed](full-load.md#a-step-back), and
  on 730715e [its longest wait was 13.1 s](earlier-figures.md).
- In [a model of that attack](../decisions/capacity/backlog.md) that overloads one machine, fa6d848 took 60.1, 46.8
  and 60.8 s.
- On da937af, with half the CPU that it needs, an accepted block in a network of 600 [waited up to 70.5 s](../decisions/capacity/admission.md#where-it-stands).
- With 1,000 validators and 300 chains on 64 machines, whose shared tunnels were overloaded, [the p99 was 78 s](full-load-second-round.md#1000-validators) on 2f7b2bc.
- With 1,000 validators on 250 machines and a third attacking, a review of 53d84b8 measured a p99 of 67 s. It also found
  [a dozen attacks](../reviews/review-of-53d84b8.md) that held blocks for minutes, some of them on real processes.
- In `hostile-owners` on a busy machine, on 8fc7408, the hostile chains' own costly blocks [did not end in time](full-load-third-round.md#what-failed). Honest chains' blocks did. Since the fix of [bug 41](../bugs/bug-41-costly-blocks.md) it has passed three runs of three on 12 cores, on ffa1c23.
- In `thin-links`, at the end of the third round and before the fix of [bug 38](../bugs/bug-38-thin-links.md), large blocks [waited up to 68 s](full-load-third-round.md#thin-links-still-breaks-the-60-s-on-real-processes), most of it before they were accepted. On ffa1c23, with 12 slow cores where it asks for 32, they [waited up to 70 s, and 73 s on a later commit](../bugs/bug-38-thin-links.md#on-real-processes).
- With a third of the CPU that it needs, and the throttle that admission has replaced (before f6322df), a network of 600
  [took 68 to 88 s](../decisions/capacity/overload.md).
