# Bug 30: at 600 validators nobody could learn a busy chain's terms

**Fixed.**

**How it showed.** With 150 of 600 cut off, `certain_chain` failed in 40 tries of 40 on a chain with a block every 6 s, and in 4 of 40 with nothing wrong.
So no command could suspend such a chain or retire its key.

**Cause.** It needed 201 identical answers, which hold both tips. Only 48 requests were open, each silent validator kept its place for 5 s, and after the first 201 the rest were asked one at a time.

**Fix.** Two parts.

- `client/src/survey.rs` asks hundreds. A request that is overdue stays open but gives up its place. Asking all 600 at once was tried, and costs 600 sockets for each question.
  Here a survey has at most 96, and all of a client's surveys share `faulty` more.
- `client/src/chains.rs` counts the terms, the final tip and the included tip apart, so the answer no longer depends on being quick. If two thirds give the same terms and a tip
  still has no third and one, the number is taken that a third and one are not ahead of, which is no older than an honest validator's. The final tip of that number comes from its proof.
  An included tip, of that number or a later one, must be a block that a third and one call included.

**Tests.** The first cases are `client/tests/crowds.rs` (`terms`). `client/tests/thirds/chains.rs` has 199 liars among 600 with old tips, invented ones and false terms, tips on which no third agrees,
and the time and the sockets that a silent third costs. The validators are scripted: 600 real ones were not run.

**Cost.** With a third silent, a client may have 200 more sockets open for 5 s. On a chain whose tips move twice during one survey, the answer takes one more survey, and liars can make that up to eight.

## The second reading

The fallback held, by reading: whatever tips the liars name, the number that is taken is no older than an honest validator's, and the tip has a proof or a third and one.
Liars and two honest validators who lag can agree on an old tip, but only on one that was true within the longest lag.

The sockets broke. Each survey was bounded but their number was not, and each reader of a gateway begins one: 80 in an outage held 4,040 sockets, and a gateway admits 1,024 reads.
Surveys now take turns at 3,072 sockets, which is 32 at a time among 600 validators. So a flood of reads delays the gateway's own questions, and its "saved", but no block.
The test is `many_questions_in_an_outage_open_no_more_sockets_than_a_few_dozen`.

**Who found it.** The review of commit 5a09828.
