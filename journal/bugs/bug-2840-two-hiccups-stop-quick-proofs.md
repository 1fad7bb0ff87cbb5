# Bug 2840: two hiccups of 50 ms stop an idle validator's quick votes for 10 s

**Fixed.** Late wakings now count only once they take a twentieth of the time, and 0.3 s at once. One pause counts as 0.2 s at most. The case `quick_proofs_after_a_hiccup` showed it. It cost time, and gave no wrong answer.

A validator counted as starved for 10 s once its tick had come 50 ms late twice within 10 s. It then cast no quick vote and gathered none, however idle it was.
That is why `posts_end_with_a_quick_proof` once got only rulings beside a build: it lasts about 5 s.

Two of four validators, 100 ms apart, were stopped twice for 0.16 s. The six posts before had quick proofs, in 0.61 to 0.78 s. The next eleven had only rulings, in 0.81 to 0.96 s, and the twelfth a quick proof again.
