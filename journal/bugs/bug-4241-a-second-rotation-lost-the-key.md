# Bug 4241: a second `rotate` took the seated key out of the backup

**Fixed.** An outside tester of the operator's tools found it. After two rotations within two days, the backup's files had the first key and the third. A lost disk then lost the seat.

**The cause.** The seated key stays in `next.key` until the old one's epoch has retired, and `rotate` replaced that file.

**The fix.** `rotate` refuses until `validator.key` has the seated key. A third file would have been missing from every backup that follows the manual.

**The cost.** A second new key gets its seat two days after the first at the soonest, and not one. A ceremony is not held up.

The case is `no_command_costs_a_seat`.
