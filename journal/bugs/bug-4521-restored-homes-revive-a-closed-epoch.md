# Bug 4521: whole homes that are restored from before a turn can revive the closed epoch

**Fixed in part.** It is what the fix of [bug 4243](bug-4243-backups-revived-a-closed-epoch.md) left, and its fixer noted it. Chains then fork.

**The cause.** `migrate join` goes on once over a third have bound themselves who would know of a closing: their key lies among its notes, or their disk has the relay chain. A copy of a whole home from before the turn has both, and lacks the endorsement and the closing.

**The fix.** One who knows of the closing is now enough, even if it takes no part in that meeting. The links of a later epoch prove the closing, so nobody need be trusted.

- The command first asks at every validator's address for a later epoch. One running service will do, even without a quorum.
- Whoever joins the revival of a later epoch leaves its links in the shared folder, where the revivers of every earlier one look.

A team's proof did the same before. **The cost** is up to 3 s for each 256 addresses that hang.

## Why the rest has no fix

Take a network that stops for good at some moment, and one that goes on, turns, and is then put back to that moment on a quorum's machines. If nobody else can be heard, the revivers have the same bytes in both. A revival must work in the first, so it works in the second.

| option | why not |
|---|---|
| A note that names its own inode, or the files' times of creation | A snapshot keeps both. And it would stop operators who copy their data before an upgrade, and teach them to give `--change-failed` |
| Keep the endorsement in the key file | The copy has the old key file |
| Refuse if the newest relay block is old | A restore can take minutes, and a real stop can last weeks |

**The tests** are `whoever_brings_a_later_epoch_to_the_folder_stops_the_revival_of_an_earlier_one`, and in the long tier the cases `restored_homes_ask_the_network` and `restored_homes_meet_a_later_epoch`. The case `restored_homes_wait` shows the rest, and is expected to fail.
