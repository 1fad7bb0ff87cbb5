# Bug 440: The drills `six-hundred` and `mixed` miss their limits

**Open.** Every block became final, and well within 60 s. But 600 validators filled a machine of 32 cores, so their relay blocks came at half their pace. In `mixed` each class was 0.3 to 0.6 s over its limit.

After [the fifth round on CPU](cpu-fifth-round.md) `mixed` has passed one short run, with nothing to spare. `six-hundred` came to 8.6 s in one, before that round's last changes. The bug stays open until whole runs pass three times of three.
No test shows it, since speed is measured only by drills.
