# Bug 4017: after a change of validators, `migrate export` wrote proofs that nothing verified

**Fixed.** It reported success, so an operator could have deleted the only sound copies.

An outside tester of the operator's tools found it, in four runs of four, with versions 3 and 4. No genesis verified the proofs, and a gateway logged each as damaged.

**The cause.** A proof's last link needs the closing of the epoch before, and no genesis file has that. The command verified each proof, and then added the link without its closing. Every test exported a first epoch.

**The fix.** It takes the closing from a snapshot, or else from the relay block that brought the chains. The closing proves itself, so this also works where the epoch has closed since. Each proof is verified as it is written, with its links.
If no folder has the closing, the proofs get no links, so that their own genesis still takes them, and the command says so. It also names each run of final blocks of which it has no proof.

**The cost** is reading one snapshot, and one more signature in all.

**The tests.** The case `recorded_4_is_revived` exports a second epoch, with and without snapshots, and verifies each proof with the first genesis. `upgrade_from_2`, `_3` and `_4` do so for an epoch that has closed.
