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
That is stricter than before, so a certificate still shows all that it did. The client offers another gateway's certificate only while its key is a producer.

**The cost.** A vote, and a request for one, grow by 32 bytes. Among 600 at 71 blocks a second, with three backers, that is 7 kB/s for each validator (calculated). Certificates, relay blocks and stored chunks keep their bytes.
A second key costs its chain one more token, and each holder one more write of the chunk. Backers whom two gateways give one block under two keys cannot share votes, so each waits until it covers the other's holders. The case `stored_under_two_keys` plays that. About 70 lines.

**The tests.** `a_vote_needs_its_producers_signature_on_disk_and_no_other_key_displaces_that` and `a_block_whose_new_signature_liars_have_withheld_is_not_called_stored`.

## A saving for each key

At first the client also called a block stored on another producer's certificate. That key can retire a moment later, so this was wrong. Now only its own counts. But a backer had one piece of work for a block, and so only the first key's certificate.

| option | verdict |
|---|---|
| Change only the client | Right, but a standby would not hear "stored" for a queue that it has taken over until the backers forget it, which takes minutes |
| The backer begins anew for the second key | Anybody could replay two headers in turn, at the chain's cost |
| A saving for each key, always | Each costs a token, and backers have twice the chain's rate. Three gateways that post every block would starve new blocks |
| **A saving for each key while the rate has room, and else the other key's certificate** | Chosen. The block is included either way, and only "stored" waits |

The room that is kept is a whole burst while the relay chain would take a block, and one block otherwise. The second saving runs the rules again, which is simpler than sharing a verdict and is paid for. It took about 25 lines.
