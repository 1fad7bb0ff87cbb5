# Bug 4680: a backlog multiplied the library's polls

**Fixed.** An outside tester of the limits found that the drill ran out of open files at three times the knee. A profile showed the cause.

**How it showed.** In a drill that had fallen behind, the validators' HTTP threads took 15% of all CPU and the producers 11.5%. Near the knee they took 9% and 8%.

**The cause.** Each delivery asked for itself. A saved block held up to six polls, one of them renewed every second. A queued one put some twenty questions every 12 s.
Each new block asked for its chain's group while the last answer was still awaited, and a slow answer made it ask more validators. So the further the network fell behind, the more requests it got.

**The fix.**

- A block polls only if it was saved within 4 s of its oldest ancestor that is under way. It can end no sooner than that one. So the open polls follow what the network gets through, and not its backlog.
- A block behind one that is not saved asks nothing about its end, its group or its grants.
- A poll that a validator has held to its end is followed by one of twice the length, up to four times the first. A failure brings the short one back, so frozen validators cost what they did.
- A chain has one question about its group under way, and one about its grants.

**The cost.** A block that ends together with an ancestor which is over 4 s older learns of that two round trips later, and may get no quick proof. If all three watchers of a slow block are at liars who hold their polls, the next try comes after 4 s, and not 1.
A queued block that the chain's terms refuse is told so once its parent is saved.

**The drill can still run out of files.** It did with 300 chains and 40 validators, at 200 blocks a second on twelve shared cores, which is at least five times their knee. A question that gets no answer still goes to ever more validators, and hand-ins grow with the offered load. Three times the knee on 32 cores was not played. Without the last of the four changes, 60 chains at about twelve times a starved machine's knee held a level 5,000 files, where they had passed 7,300 and were still rising.

**The tests** are `a_backlog_of_saved_blocks_gets_only_a_few_polls` and `a_chains_deliveries_share_their_questions_to_slow_validators`.
