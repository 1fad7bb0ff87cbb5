# Bug 244: a card with a byte order mark was left out of a plan, with exit status 0

**Fixed.** A genesis, a proof, a key or rules with such a mark, or in UTF-16, failed with a parser's words. So did hex with `0x`.

**The cause.** Each reader took bytes for UTF-8 by itself, and the plan left out any card that it could not read.

**The fix.** Every text that a user hands in goes through `lattice_files::text`, which is one call of `encoding_rs`. Ids, heads and keys may have `0x`, and a wrong length is named. A card that is missing, unreadable or edited stops the plan, since the validators are fixed for good. A repeat, or a card that claims another's key, is still left out, since no founder is lost by that.

**Two exceptions.** `verify` takes a proof's hex only in its one form, because other programs compare its text, but it names the member. And a key that was sealed with a passphrase from a file with a mark has that mark in its passphrase, so a failed attempt is repeated with one.

**The tests.** `no_founder_is_left_out_for_the_way_its_card_was_saved`, `a_genesis_a_proof_and_rules_are_read_as_windows_saves_them` and `a_byte_order_mark_locks_no_key`.
