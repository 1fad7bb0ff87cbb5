---
summary: "An operator or an orchestrator that replaced disks by `/readyz` lost every bundle."
---

# Bug 207: Replacing disks by `/readyz` lost every bundle

**Fixed.** A tester of the operator's tools found it on real processes.

**How it showed.** `docs/operating.md` said to restore one validator at a time, and to wait for `/readyz`. A tester did so with four. Each was ready after a second, and afterwards none of 100 final bundles could be rebuilt.

**The cause.** `/readyz` said that a validator votes, and nothing of repair.

**The first try** changed only the guide, which then named `chunks_missing`. But an orchestrator reads no guide.

**The fix,** in `validator/src/repair/readiness.rs`. After a start, `/readyz` waits until what earlier runs may have held is back: chunks, proofs and idle chains' mailboxes. The validator votes and answers meanwhile.

| option | what is wrong with it |
|---|---|
| Ready while `chunks_missing` is 0 | A lying backer that leaves a validator out makes it unready at any time. |
| Ready once that count has been 0 | The same liar can keep it from ever being 0. Every plain restart would take 40 s, and [a day](bug-90-doubt-for-a-day.md) beside a liar. |
| Only a disk that has lost data waits | An old copy that no peer notices is ready at once, without its final blocks. |
| **All wait, but only for blocks from before the start. A disk that seems whole does not wait for its old votes to lapse, and gives up after 30 s in which nothing sure comes back** | Chosen. |

So liars cannot make a running validator unready, and can delay a restarted one by 30 s. They can prolong the wait of a disk that has lost data, which counts as faulty anyway.
No rule avoids that and is safe, since their doubt [looks just like](bug-90-doubt-for-a-day.md) a saved block whose holder is slow.

**The tests.** Both in `sim/durability/ready.rs` failed before. The case `replaced_by_readyz` has real processes, and served 0 of 10 bundles before.

**What it cost.** A new disk or an old copy is ready after about 40 s at the earliest. A validator that was away is ready once it has the blocks that it missed. A load balancer sends them no clients until then.

**Its limit.** An old copy that no peer notices can be ready without a block that was never included, if that has no record yet or its holders are slow. `chunks_missing` covers that too.

**If all validators are restored at once,** they stay `behind`, as they must. Their disks do not show what they signed since, so going on could finalize a second block for a number.
