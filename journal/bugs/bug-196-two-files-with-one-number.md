# Bug 196: Of two queued blocks with one number, a gateway kept only one

**Fixed.**

**How it showed.** A tester of the clients found it after [bug 195](bug-195-a-gateways-disk-mounted-late.md) had left two siblings in one queue. A backup that is copied over a newer folder can do the same.
After a restart the gateway delivered the one with the higher id. The other had got 200 too, and was unknown or `received` for good. If it was the saved one, it lost to the sibling that the gateway handed in.

**The cause.** The ledger has one place for each number, and `Ledger::resume` let the later file take it.

**The fix,** in `gateway/src/ledger.rs`. Blocks that share a number start as spares. They have a status, and are not handed in before a quorum has listed the blocks that it holds.
A spare takes a free number if it follows the newest block and validators hold no other block there. If they hold several, the usual rebuilding finds one that is saved.
The other spare has its turn when the first has ended or the chain has passed it. It then ends as any block does, usually as `refused`.

**The tests.** `of_two_files_with_one_number_the_saved_one_goes_on_and_the_other_is_kept` in `gateway/tests/gateway/gaps.rs`, and `the_second_block_of_a_number_has_its_turn_once_the_first_has_ended` in `gateway/src/ledger/tests.rs`.

**What it cost.** Nothing for a queue with one block to a number. With two, posts can get 503 until the loser and its descendants have ended.

**Its limits.** If both are saved, one must lose. A spare whose ancestor has lost stays `received` until the chain is final up to its parent's number.
