# Bug 1703: Just after a kill, `join` found its own port in use

**Fixed.** The second test of the operator's tools saw it. A killed process keeps its ports and locks until its last thread has ended.

**The fix.** `join` waits up to 5 s for each, as a validator does for its directory. **The cost** is that a port which is really taken is reported so much later.

**The test** is `a_join_waits_for_its_port_and_no_file_of_its_key_founds_it_twice`, which holds the port for 2 s.
