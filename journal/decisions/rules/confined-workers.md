# Rules run in long-lived, confined processes

**The problem.** A panic inside a run aborted the validator ([bug 37](../../bugs/bug-37-panics-and-exits.md)), and every validator runs what any owner sends.
Compiled code would add a worse risk: a flaw in the compiler would be beside the keys.

| option | what it costs | |
|---|---|---|
| Catch the panic | It cannot unwind through the interpreter, and catches no abort or bad memory | no |
| A fresh process for each run | 4 to 6 ms a run, where an empty block takes 0.04 | no |
| A process for each chain | A validator of 600 seldom checks one chain twice in a row, so it is nearly the same | no |
| Long-lived processes that any chain may use | One that is taken over can give wrong verdicts for other chains. So those that have run [native code](compiled-runs.md) keep to one chain | **chosen** |

**The same program.** A worker is `/proc/self/exe` under another name. So there is no second file to install, and the two ends never differ in version, even while an upgrade replaces the file.
A program that does not call `lattice_sandbox::enter`, such as the simulator, runs rules in its own process.

**Pausing.** The scheduler shares cores in slices of 25 ms. The parent sends SIGSTOP and SIGCONT, which needs no help from the engine, and also pauses the preparing of a module.
It reads the worker's CPU clock, so the scheduler's accounts, the `slow` fault and a drill's costs all count the worker.
The price is that a run which is cancelled half way ends its worker.

**The bundle.** CPU time of both ends to move 5 MiB, as the mean of 100:

| | pipe of 64 KiB | of 1 MiB |
|---|---|---|
| `write` | 2.3 ms | 2.4 ms |
| `vmsplice` | 1.6 ms | **0.4 ms** |

The worker reads straight into the module's memory, so the bundle is copied once, as it was before. The pipe points at the parent's own pages.
A worker that answered without reading could later read whatever reused them, so the parent keeps them until the pipe is empty or the worker has ended.

**Confinement.** Seccomp allows 21 calls, and none takes a path. So Landlock, which the spike had, would add nothing. A refused call fails and does not kill,
because the C library tries some that it can do without.

**A trap.** The kernel's signal on a parent's death comes when the *thread* that started the process ends. A gateway's blocking threads end when idle, so one lasting thread starts all workers.

## Later: no worker serves two chains

Interpreting workers were still shared, and those with native code were kept apart by the hash of the rules, not by chain.
Anybody who can register a chain can register a victim's rules, so the chain's name is now part of the key, for both engines.
The pool lost its two classes of idle workers. The price is one more copy of the starter for a chain that is interpreted
and has had no run for 8 s. Registered rules are compiled ahead, and their runs paid that already.
