# One service for every epoch

**The problem.** Replacing one validator of seven took 24 commands, and after three changes each founder ran four processes on eight ports. [Turns](turns.md) come weekly, so nobody may have to do anything.

**The choice.** `lattice run` owns both ports, and starts a process for each epoch. It passes each socket on, and copies no byte.

## Sharing the API's port

| option | verdict |
|---|---|
| The service forwards each request over a Unix socket, as first designed | It copies every bundle twice more. We kept it only for requests to a closed epoch, where it costs the figure below |
| It peeks at the first request, and passes the socket to that epoch | One connection carries several epochs' requests, from a pool or a proxy. TLS hides them |
| **It passes every socket to the newest epoch, which forwards what is not its own** | Chosen. The main job has the code path that it had, with TLS and the limits in the same process |

**A header names the epoch, and not `/e/N`.** A first genesis has bare URLs, which would have led its clients to the wrong epoch. A prefix would also have changed signed answers and the rules for moves. `?epoch=N` existed already.
The mesh's greeting has eight more bytes, at which the service peeks.

**Weekly turns make every genesis file stale within days.** So a client whose epoch is gone follows the links from whoever answers at its URLs. No hash covers addresses or the sealed shares, so a third and one must confirm a digest of them. Without that, one liar could have given a latecomer false addresses for good.

## Founding twice

A key that starts from an empty record twice could contradict its votes. A note beside the key is lost with the home, and "always fenced once the epoch has begun" would keep latecomers from restoring a quorum.
So the data directory notes the first epoch that it saw open, and each that it has founded. Only a later one starts unfenced. A snapshot of a whole machine still defeats that, as it does for any old disk.

## What it costs

`testing/promises/service_cost.py`, with the tests' build, seven validators on four cores, and a machine that was loaded over ten times. Each row of hand-ins is 20 posts of 5 MB to a gateway, until saved.

| ms: least, median, most | `lattice validator` | `lattice run` |
|---|---|---|
| First round | 140, 180, 227 | 147, 182, 217 |
| Second | 128, 153, 206 | 133, 163, 197 |
| Third | 139, 170, 200 | 128, 183, 208 |

All seven services took 5 ms of CPU a post, which is what they take when idle for as long. So we put the medians' 2 to 14 ms down to noise, but have not shown that.
A bundle from a closed epoch took a median of 48 ms forwarded, against 36. The design wanted under 5 ms more.
A service takes 0.25% of a core and 4 MB. A closed epoch takes 2.35% and 91 MB, as much CPU as an idle live one. It keeps its workers, since that meets the 3%. Nobody has measured it among hundreds.

## The founding

`testing/promises/founding_cost.py` starts a founder every half second. With [batched acks](../../bugs/bug-2801-an-ack-for-each-pair.md), 48 wrote 836 files where they had written 1,657.
In one run of 200, with the tests' build on 24 shared cores, all got one genesis and no share became public. They wrote 3,069 files of 40 MB, and ended 154 s after the last had come. Each took 19 CPU-seconds and up to 96 MB. Nobody has held one of 600.

## Wrong guesses

- A new disk needs only the live epoch. [It needs all that serve](../../bugs/bug-2845-closed-epochs-on-a-new-disk.md).
- An epoch that needs no predecessor shows that all before it have retired. [A revival does not](../../bugs/bug-2847-a-revival-made-the-service-delete-an-epoch.md).
- A client's genesis would do for a revival on a lost disk. It lacks the chains' records.

## Not deleted

`change join`, the three pairs of ports and the homes beside each other stay. An epoch of version 3 cannot share its ports, dozens of fault tests change validators that way, and a ceremony is the only way to pardon a key or remove a thief.
No version 5 exists, so two versions have never shared the ports. Only the copy in `programs` is tested.
