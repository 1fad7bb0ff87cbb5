# Bug 4033: a validator with a dead disk stayed ready

**Fixed.** An outside tester of the core found it.

**How it showed.** A running validator's chunks could no longer be read. `chunks_missing` said so, and `/readyz` gave 200 for all 40 s that were watched. An orchestrator would have replaced the next disk.

**The cause.** [Bug 207](bug-207-ready-is-not-repaired.md) made readiness a latch, so that liars cannot make a running validator unready. That also hid the faults of its own disk, which no liar can cause.

**The fix.** `/readyz` also fails, and names each cause, while the disk may be reading nothing, while something that it has lost is not back, and while it is too full for new chunks. The last is the validators' half of bug 4035.
A new disk that liars keep from ever being called intact is not taken for damaged: only a loss by name counts there.

**The cost.** A load balancer takes such a validator out, although it still answers rightly. If all disks are full, it takes all out.

**The test** is `a_running_validator_is_not_ready_while_its_disk_is_dead_damaged_or_full`, in the simulator.
