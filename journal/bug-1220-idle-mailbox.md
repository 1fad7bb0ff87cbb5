# Bug 1220: A chain ends if its gateway loses its disk after an idle day

**Open.** The manual admitted it, and the case `idle_mailbox` now shows it on real processes. It is expected to fail. No fix has been tried.

**The cause.** Each block begins with its parent's mailbox. Validators have that only in the newest bundle, which expires. `/prepare` then gives 410 until somebody posts that bundle or restores `mail`.

**A design.** A mailbox proves itself against the root in the relay state, so no rule of the protocol need change.

1. Once a tip with mail has been idle for a small share of the retention, each validator rebuilds its bundle and writes the mailbox down, until a later block is final.
2. A route serves it. `Client::mailbox` asks there when the bundle has expired, and checks the root.
3. A new disk fetches it from its peers, and counts it in `chunks_missing` until then, as for [the tip's proof](bug-216-an-idle-chains-proof.md).
4. A new epoch inherits it beside that proof, before the old one retires.

Keeping the tip's chunks for good would need no route, but would cost up to 10 MiB a chain, and coding them again at each change of validators.
