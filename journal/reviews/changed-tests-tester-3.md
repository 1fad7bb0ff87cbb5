# Outside checks that changed in the third stage of version 4

| check | why | what it demands now | is it as strict? |
|---|---|---|---|
| `outside`: "a block after the invalid one" | The forger went on only if it saw an invalid block within 10 s of its own forgery. But the chain `cheat` can get the liars disabled first, and it then never tried. With the forger 22 s later, the old check failed with just that message | The forger goes on whenever its dispute ends. The record must have a final block at the chain and number of an invalid one, which may be `cheat`'s | Stricter: any block of a chain `forged…` used to do, although the invalid one was another chain's |
| `retires` | It took the noting of the second exit for the start of the old epoch's outage, which is up to a second after its port closes | The outage begins at that validator's last answer | It excuses 503s of the old validators for that moment more, in which they may truly lack a quorum |
| `no`, on `wrong-parent` | It missed a rival that was posted on the parent's id from before a change of validators | Rivals count under any id of the parent | Yes. A post with no rival still fails |
| `queued` | It excused a 410 to any post that had never got a 200 | Only if the last block that its gateway confirmed has other rules | Strict again |
| `vouched`, `certain`, `fresh`, `onward`, `pages` | They excused other servers until the ruling | A quick proof binds every server | Strict again |
| `decided`, new | A team that always lost was never late | Each try must win or lose within the minute | Strict again |
| `bounded`, new | Nothing outside bounded a borrower | No chain exceeds its window, and one that may not borrow keeps to its rate, across changes and revivals | Stricter. The pool is still checked only from inside |
| `kept` and `no`, in the acts with a revival | They wipe over a third of the disks, and demanded every bundle. In one run the last block before the freeze had reached three of four, and two of those were wiped | The act looks at the disks first. A bundle is excused only if too few of its chunks are left there. The new rule `stored` demands that two thirds had them | It excuses what is not promised, and checks P1 on the disks themselves |
| `spared`, in the acts that cross features | It took a liar's old number for its number in the next epoch | Each epoch's own numbers | Yes |
| Every case | One that hung showed nothing | It ends after 30 minutes or on SIGTERM, with a traceback | Yes |

The reader also went over two changes that were in no list. `protocol/tests/signatures.rs` only gained a demand, that a certificate fits one producer.
`upgrade_cases.py` lost the restart in place through mixed versions, with that mechanism. It demands the same of data, and also that old data is refused unchanged.
