# Bug 140: One foreign file in a store's folder stopped a validator

**Fixed.**

**How it showed.** A tester of the operator's tools found it on real processes, with the hidden file that a killed `rsync` leaves. In `log-record` it stopped a running validator, and in any store's folder it stopped every start.
The message blamed the disk. Nothing was lost.

**The cause.** The runtime refuses to list a folder that holds any name but its own. That also switched off the look for [removed files](bug-110-removed-files.md).

**The fix.** When the runtime refuses, the process lists the folder itself, and leaves out what no store can have made. It does not touch those files.

**The test.** `a_strangers_file_in_a_stores_folder_does_not_stop_a_validator` in `cli/tests/watching.rs` fails without the fix.

**What it cost.** While such a file is there, its folder is listed twice, the second time on a thread that also votes.

**What failed on the way.** At first a link in the place of a store's file was passed over too, so that its records counted as lost. A tester showed that on real processes. It is an error again, and the log names the file
(`a_link_in_the_place_of_a_stores_file_is_an_error_and_no_loss`).
