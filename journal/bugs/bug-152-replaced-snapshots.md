# Bug 152: One liar could keep a validator on a slow link from ever getting a snapshot

**Fixed.**

**How it showed.** It was suspected from reading, in [bug 115](bug-115-slow-snapshots.md). In a test, a snapshot had four pieces that took 7 s each, and a liar asked the honest validators for a new one every 3 s.
After 400 s the validator that was behind had none. Once the old relay blocks have expired, it has no other way to catch up.

**The cause.** A validator held one snapshot for its peers. Any request for a first piece replaced it after a minute, or after 10 s if no piece had been asked for in 2 s. The fetch that was under way then had to begin again.
A second honest validator that was behind could do the same.

**The fix,** in `consensus/src/import/offers.rs`. A snapshot that is replaced stays while somebody is fetching it. There are at most two. While both are being fetched, no third is made, and newcomers get the newer.
A fetch counts only while its peer asks for the next piece within 10 s, and a peer has one at a time. The older snapshot goes after 320 s at the latest, which is the longest that an honest validator gives a fetch.

**The tests.** `a_liar_cannot_have_a_snapshot_replaced_while_it_is_fetched` in `consensus/catching_up` fails without the fix. `liars_end_no_fetch_and_keep_no_snapshot_on_offer_for_ever` has twenty liars.

**What it cost.** Memory for a second snapshot. Two liars can keep a large snapshot on offer for 320 s, where one could for 60 s, so a validator may have more blocks to fetch after it.

## A large snapshot

The whole had to come within 320 s, so the largest state never arrived over less than 27 Mbit/s. A fetch now gets up to 25 minutes, and a replaced snapshot stays for 8 s a piece within that.
`a_large_snapshot_arrives_over_a_thin_link` fetches 50 pieces of 7 s each beside a liar. The cost is that liars can keep a large snapshot on offer for as long.

**Its limit.** A piece of 1 MiB must come within 10 s, and the largest state needs 6 Mbit/s. Much more time would not help, since the relay blocks that follow a snapshot are kept for an hour.
