# Bug 2821: a gateway ignored how long a busy backer asked to be left alone

**Fixed.** No release had it. The edge kept only the code and the words of a refusal, so the core tried again after the default time, whether the backer had room sooner or later.
The library and the simulator's edge passed the time on. `a_busy_backer_is_left_alone_for_as_long_as_it_asks` tests it.
