# Bug 1722: The state's root leaves out a field that a rule reads

**Fixed in part.** The test of version 3's rules found it by reading. It was not shown on real processes.

Outgoing rules have a stamp. Version 2 lets an order pass by it, and version 3 ends outgoing rules by it. Only the root vouches for a snapshot, so a liar could hand out other stamps, and its victim would later compute another state.

**The fix.** Version 3's stamps are at least 2⁶², and all such stamps count in the root. It costs nothing. Version 2's root cannot change.

**The tests** are `a_stamp_counts_in_the_root_under_version_3`, and its twin for version 2, which is expected to fail.
