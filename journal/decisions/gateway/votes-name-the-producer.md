# An availability vote names the producer's key

**The problem** was what remained of [bug 1400](../../bugs/bug-1400-a-sibling-under-a-new-key.md). A gateway that has lost its disk takes up the blocks that holders list under a present key. But "stored" said nothing of the key. So liars could have a block called stored under a new key, while holders had only the retired one's signature.

| option | verdict |
|---|---|
| The gateway takes up any block that it had dropped itself | Tried. It took back a parent that it had called free |
| Holders refuse to vote while they list only a retired key | Votes from before the retirement count for four more ticks. The state would need the tick of each retirement, and "stored" would come 12 s late after one |
| The gateway reads two thirds' lists before it says "stored" | 400 requests for each block |
| Votes name the key, and a holder keeps the newest signature | Anybody could replay two present keys' headers in turn, and the chain would pay for each write. A holder that lags could also be given the retired one last |
| **Votes name the key, and a holder keeps each signature** | Chosen |

**The rule.** A vote signs the block, the key and the tick. A holder signs only once that key's signature is synced with the chunk. Inclusion checks the certificate against the key of the candidate's header.
That is stricter than before, so a certificate still shows all that it did. The client takes another gateway's certificate only while its key is a producer. Without that, liars would just show the old candidate.

**The cost.** A vote, and a request for one, grow by 32 bytes. Among 600 at 71 blocks a second, with three backers, that is 7 kB/s for each validator (calculated). Certificates, relay blocks and stored chunks keep their bytes.
A second key costs its chain one more token, and each holder one more write of the chunk. Backers whom two gateways give one block under two keys cannot share votes, so each waits until it covers the other's holders. The case `stored_under_two_keys` plays that. About 70 lines.

**The tests.** `a_vote_needs_its_producers_signature_on_disk_and_no_other_key_displaces_that` and `a_block_whose_new_signature_liars_have_withheld_is_not_called_stored`.
