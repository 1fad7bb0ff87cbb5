# Bug 4070: a copy of a running Ethereum node's blocks may not open

**Open.** An outside tester, who tried other projects' bug reports on the Ethereum node, found it. If the log begins a new table while `blocks` is copied, the copy's manifest names a table that it lacks.

The manual now asks for a snapshot or a stopped node. Such a copy is refused, and [left as it is](bug-4055-the-node-deletes-its-blocks.md). The cure is a command that has the running node make a checkpoint, or a log of plain files that only grow.

`disks::a_copy_of_a_running_node_opens` is expected to fail.
