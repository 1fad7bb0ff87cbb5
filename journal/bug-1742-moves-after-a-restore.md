# Bug 1742: A restored gateway calls the validators before it recalls their moves

**Open.** The test of the operator's fixes at 2f5c0929 found it.

After a change and moves, a gateway with the first epoch's backup copied over it never answers, since `take_up` runs before `recall`. No fix has been tried, and no test of CI shows it.
