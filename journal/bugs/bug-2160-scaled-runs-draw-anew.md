# Bug 2160: The test of scaled bundles compared two different draws

**Fixed.** The fault was the test's. A run of the simulations with `LATTICE_SIM_NEWEST=1` found it.

**How it showed.** `the_ways_to_save_time_keep_the_figures` allowed a run with scaled bundles to differ from the whole one by a tenth. Under version 3 their mean waits were 3,254 and 2,948 ms, which is 10.4%.

**The cause.** Scaling changes the chains' limits, and so the genesis, from whose hash the backers are drawn. In the scaled run one validator backed both chains. Its link made it late, and the others sent its chunks too.
We printed the backers of twelve runs. The five with a shared backer saved a block in 1,665 to 1,779 ms, and one of those was not scaled. The other seven took 1,508 to 1,530 ms. Version 2 has such slow runs on other seeds.

A wrong guess was `check_bytes_per_ms`, which is not scaled. Scaling it changed none of twenty runs.

**The fix.** `scaled_bundles_keep_the_figures` compares the sums over the first eight seeds, and allows half as much: 5% of the wait and 10% of the bytes.
They differ by 1.5 and 2.0% under version 2, and by 0.9 and 4.6% under version 3. The old test's first assertion is unchanged, as `a_quick_run_has_the_same_figures`.

**The cost** is fifteen more runs, so the comparison is now among the slow simulations.
