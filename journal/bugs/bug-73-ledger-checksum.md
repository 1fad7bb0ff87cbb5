# Bug 73: The payments producer believed a damaged ledger

**Fixed.**

**How it showed.** A tester suspected it by reading, and the test confirmed it. A ledger with a flipped bit was loaded, so `balance` could print a false figure.

**The cause.** The file had no checksum.

**The fix.** It ends with the SHA-256 of the rest, and is refused if that is wrong. Damage is found and not repaired: that takes a backup.

**The test.** `a_ledger_with_any_damaged_byte_is_refused` in `chains/payments/producer/tests/command.rs`.

**The cost.** A new format. To carry an older ledger over, append its hash: `openssl dgst -sha256 -binary LEDGER >> LEDGER`.
