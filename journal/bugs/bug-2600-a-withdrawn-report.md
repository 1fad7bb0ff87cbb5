# Bug 2600: a withdrawn report lets a revival revert a final block

**Fixed.** [A review](../reviews/review-of-halts-anchors-and-revivals.md) played it, with no liar.

**How it showed.** One validator joined a revival, withdrew and voted on. Later only its disk had the newest final block. The others took its first report for its presence, and did not wait.

**The cause.** A report said "I have stopped", which could become false, and a letter can be shown again at any time.

| option | why not, or why |
|---|---|
| `withdraw` posts a retraction | The folder is not trusted. A liar deletes it, or copies the report to the next folder |
| Each report answers the others' fresh nonces | Up to 180,000 letters among 600 who come one by one, and each is verified by all |
| No withdrawal after the first report | One mistyped command would cost a validator its seat |
| **Two reports: present, and bound** | Only the second counts, and it stays true. It leaves when the first vote could have left before, so a revival can be called off for about as long |

A validator also binds itself once a third and one are bound. Otherwise one operator without `--absent` would hold up a quorum that has it.
`withdraw` does post a retraction, but only so that `status` is right and nobody binds itself in vain. It now needs the key.

**The cost** is one more letter for each validator.

**The tests** are the case `revived_after_a_withdrawal`, and `a_report_that_could_be_taken_back_excuses_nobody`.
