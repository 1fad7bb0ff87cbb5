# Bug 1546: An old epoch that cannot call the new one never retires

**Open.** The test of the operator's tools at a2351c27 found it on real processes. Nothing is lost.

**How it shows.** The validators served HTTPS under a private authority, and the old ones ran without `LATTICE_CA_FILE`. They kept running with their data, and their log named that variable. An outgoing firewall does the same.

**The cause.** Since bug 1143, each old validator asks the new ones at their public URLs whether they have their copies. The manual did not say so, and now does.
`lattice change status` asks that itself before it says "may switch off", so its word holds.

**Why it is not fixed.** An answer that no authority vouches for could be forged, and would have the last proofs deleted. The cure is for the new validators to sign that they have their copies, and to send that to the old relay chain like the receipt. That is a new rule of the state, and has not been tried.

**The test** is the case `walled_in`, which is expected to fail.
