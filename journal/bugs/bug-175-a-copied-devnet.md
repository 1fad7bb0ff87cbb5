# Bug 175: A copied devnet ran on the original's disks

**Fixed.**

**How it showed.** A tester of the operator's tools copied a stopped devnet's folder and resumed the copy. Its blocks became final in the original, and were gone with that. A folder that was moved did not start.

**The cause.** The validators' configuration files name the genesis, the keys and the data by their full paths, and resuming rewrote only the ports.

**The fix,** in `devnet/src/founding.rs`. Resuming also sets those three paths, from the folder that it was given.

**The test.** `a_devnet_resumes_in_a_folder_that_has_moved` in `cli/tests/devnet.rs` fails without the fix. The tester's script holds.

**What it cost.** A path that somebody changed by hand in a devnet's files is set back.
