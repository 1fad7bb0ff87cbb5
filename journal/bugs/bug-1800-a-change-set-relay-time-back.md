# Bug 1800: a change of validators set relay time back, and chains with messages stopped

**Fixed.** The test of the core at 57e10ceb found it. All clocks were once two hours ahead, and relay time kept that lead. After a later change, no block with a mailbox became final.

**The cause.** Each epoch began with the wall clocks' time. A mailbox's time crosses and may not fall, and backers refuse a block that is ahead of relay time.
The last epoch's proofs of letters also counted for as much longer, which could outlast its keys.

**The fix.** Under version 3, an arrival raises relay time to its seal's. Leaders and voters already follow a relay time that is ahead of their clocks. To begin at the opening's time would leave out the length of the adoption.
Every change that this release plans founds version 3. A carry-over needs no such rule: the first release has no mailboxes, and its proofs never count for letters.

**The tests** are the case `change_after_a_lead`, and `no_chain_arrives_in_an_earlier_time_and_its_last_epochs_letters_end_when_they_would_have`.

**The cost.** A change no longer sheds a false lead.
