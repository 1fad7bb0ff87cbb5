# Each file that the gateway's mail or the payments producer removes or overwrites

Bugs 1002 and 1011 each destroyed a last copy, so we read every such place. Each write replaces its file whole, and is synced.

| file | when | why it is safe |
|---|---|---|
| A block with mail in `queue` | It is final, or may be. | Its letters and mailbox, or its envelope, are written first. |
| `mail/mailbox` | A later block is final. | Only the newest is needed, and its number never falls. |
| `mail/in/SENDER.N` | A final block has taken all of it. | That block's mailbox is written first. A letter is written only where the pile has none. |
| `mail/in/SENDER.anchor` | A new proof comes, or all is taken. | It has no message. |
| `mail/out/N` | It is filed again, or has arrived. | Other receivers' letters stay in it. It goes once each receiver's final mailbox counts its messages. |
| `mail/unproven/N-ID` | The tip has decided. | Its letters are in `out`, or the final log does not have them. |
| `mail/tallies` | They rise. | An old or lost one only claims less. |
| Unfinished files in `mail` | A start. | Their sources go only after the rename. |
| The ledger | A block is final. | That block, or those alike, are in `.final` first. |
| `LEDGER.*.block` | It is made again, or the ledger has passed it. | Its name tells it from any other payment, and the ledger is synced first. |
| `LEDGER.final/PARENT` | The block is seen final again. | A head has one final block that moves it. |
| The files of `--out` and `rules` | The user names them. | **Nothing checks them:** a key or a ledger of that name would be overwritten. |

## Leads that remain

These were read, and neither shown nor fixed.

- A change of epoch removes the old queue while a block that has just become final may have its letters only in memory. After a crash just then, they are fetched again only if the gateway returns within a day.
- If later messages of a pair are lost everywhere, earlier ones cannot get a new proof, which needs the lost hashes.
- The payments rules cannot skip a lost message, and drop a refund that would overflow its account.
- `.final` has no envelopes, so it cannot restore a mailbox.
- A new epoch's relay time may begin before the time in a mailbox, which holds that chain up until then.
- `/inbox` makes no current read, so it can name a parent that another producer has just passed.
