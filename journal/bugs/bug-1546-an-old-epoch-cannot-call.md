# Bug 1546: An old epoch that cannot call the new one never retires

**Fixed.** The test of the operator's tools at a2351c27 found it on real processes. Nothing is lost.

**How it shows.** The validators served HTTPS under a private authority, and the old ones ran without `LATTICE_CA_FILE`. They kept running with their data, and their log named that variable. An outgoing firewall does the same.

**The cause.** Since bug 1143, each old validator asks the new ones at their public URLs whether they have their copies.
`lattice change status` asks that itself before it says "may switch off", so its word holds.

**The fix.** An answer that no authority vouches for could be forged, so the new validators sign. Each gives a *waiver* once it has its copies and the old epoch's data has had its life.
Some of them collect a quorum's, and post those with the link and the closing to every old validator that answers. That *discharge* proves itself by the old genesis alone.

**Not chosen.** An entry on the old relay chain would need a new rule, which an epoch of version 2 lacks. Nor would it reach a validator without a quorum, as in bug 1665.

**The tests** are the case `walled_in`, which failed before, and `only_a_quorum_of_the_true_successor_discharges_an_epoch`.

**The cost.** Two routes and one kind of signature. For as long as the new epoch runs, each old URL is tried about four times an hour.
