# Bug 4463: after a start during an outage, damaged rules were lost at the next upgrade

**Fixed.** A tester of the archives found it on real processes. A follower started while the validators did not answer. Later the file of the rules in force was damaged, and the chain was upgraded. Those rules then got 409 for good.

**The cause.** An archive holds scheduled rules in memory, and reads their file once more when they leave the schedule. Until the chain's terms are proven, the schedule looks empty. So the task for those rules found their file sound and ended, and none was begun for rules that were kept. Rules that were scheduled a second time went the same way.

**The fix.** All scheduled rules have a task, whether they are kept or not. It costs one more read of their file after such a start.

**The test** is `rules_that_are_kept_are_tended_once_they_are_scheduled`. It tests the choice of tasks. The whole course was played with the tester's script.
