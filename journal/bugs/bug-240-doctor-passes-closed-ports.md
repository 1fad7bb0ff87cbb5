# Bug 240: `lattice doctor` passed closed ports, and 157 checkers on three cores

**Fixed.** It was found on real processes, by following the operator's guide and the doctor's own advice.

**The cause.** The doctor called its own mesh address only as one of all, and asked its API only at the configured address. It compared the setting `checkers` with the genesis, and advised raising it, although threads without cores check no faster.

**The fix,** in `node/src/doctor`. The check `api` asks at the genesis's URL who answers. The check `listen` calls the genesis's address. A call from the same machine passes most firewalls, and fails behind some working NATs, so `listen` also counts connections: the lower index makes each, so peers beyond those with a higher index came from outside. A checker counts only with a core.

**What was not chosen.** Failing a validator with fewer checkers than the genesis states would fail nearly every default network, for something that its operator cannot change. That stays a warning.

**The API** has no such count, so a firewall in front of it passed, and a NAT that does not turn calls back failed. Counting its callers would say nothing behind a proxy, or in a quiet network.
So the doctor has up to 31 others call it, at `/v1/doctor/reaches/{index}`, and goes by most of them. Each calls only that validator's URL, at most every 5 s.
One that cannot verify the certificate, or is of version 2, has no voice. The case `doctors_eyes` failed both ways before.

**The tests.** `the_doctor_fails_closed_ports_and_checkers_without_cores`, and one in `doctor/inbound.rs`.
