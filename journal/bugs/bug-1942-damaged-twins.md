# Bug 1942: A damaged list of twins stopped a gateway's start

**Fixed.** The test of the operator's fixes at 2f5c0929 suspected it.

One bad byte in `twins.json` made all of it unreadable. A start now reads each pair by itself, adds those of earlier epochs' folders, and writes the file anew.
For a lost pair the gateway asks the network, as one on a new disk does.

**The test** is the case `damaged_data`, which failed before. A digit that becomes another digit is [bug 1847](bug-1847-changed-digits.md).
