# Bug 316: a name's silent first address hid its working second one

**Fixed.** With a first address that dropped packets, a validator had not joined after 45 s, nor was a gateway ready after 60.

**The cause.** The mesh tried addresses in turn, within one limit of 2 s. Hyper races the two families, but never leaves a silent address within one.

**The fix.** `lattice_names::race` gives each address a head start of 250 ms. The mesh and the doctor keep the winning connection. Reqwest takes no connector of ours, so the library's resolver runs the race and puts the winner first. That costs one more connection and round trip, at most once in 5 s, and only for a name with two addresses of one family.

**What was not chosen.** Hyper divides a `connect_timeout` among the addresses. One that is short enough for a second would cut off distant validators with several addresses.

**What is left.** If the winner falls silent, the library's new connections can fail for those 5 s.

**The tests.** `a_silent_first_address_costs_under_a_second`, for the mesh and for the library. They use real sockets and a scripted lookup, since a test cannot give a process a name of its own without root.
