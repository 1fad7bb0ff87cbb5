# Bug 1582: A backup of another network's mail was imported

**Fixed.** The test of the gateway's fixes at 16a10202 found it. Its chains had the same names, and its letters replaced sound ones.

An import now verifies each letter's proof, which costs one check for each. The first fix let a letter pass if it was of a later epoch than the gateway knew.
The gateway now first looks for the newest epoch, as a command does. A letter that is later still is left out, and the backup stays for the next start. In an outage [the start waits](bug-1861-an-import-in-an-outage.md).

Its tests are the cases `another_networks_mail` and `later_epochs_mail`. The second failed before. The first has not been run without its fix.
