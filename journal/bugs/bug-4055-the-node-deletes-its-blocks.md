# Bug 4055: the Ethereum node deletes its blocks if one small file is missing

**Fixed.** An outside tester, who tried other projects' bug reports on the Ethereum node, found it. Without `blocks/CURRENT`, the first start wrote an empty manifest, and the second deleted every table.

**The cause.** Every opening could create a database, and RocksDB deletes each file that its manifest does not name.

**The fix.** Only `init` creates one, and only in a folder without a table or a write-ahead log. It makes no blocks beside a state either, as when a disk is not mounted.
Each opening first looks at `blocks` without writing, and goes on only if that names a chain and a newest block.
A manifest that is old or cut short has the same effect as an empty one. It leaves tables that it does not name, but so does a crash. So if there are any, the look follows the newest 64 MB of blocks by their parents, which is more than the write-ahead logs can hold, and refuses a gap.

**The cost.** A start reads the write-ahead log of up to 16 MB twice, and after a crash in a flush those 64 MB.

**What is left.** RocksDB reads a write-ahead log up to its first damaged record, since a power cut looks the same. The node then [says that it is syncing](bug-4056-a-node-that-is-behind-denies.md), and fetches those blocks again.

**The tests** are `disks::blocks_outlive_…` and `disks::no_blocks_are_founded_beside_a_state`.
