---
round: 2
topic: "Closing the holes"
summary: "A peer proves itself in its first bytes, and each chain's hand-ins have places of their own."
---

# Strangers at the door

## The problem

A review showed three attacks that need no key. Empty connections to the mesh's port kept a
validator without peers for 90 s. Long polls at 244 kB/s turned a 1.6 s hand-in into 71 s. Idle
connections made a gateway say that it could not write to its disk. The first two had one cause:
when a pool was full, its oldest member left, and honest work that takes a round trip or an upload
is always the oldest in a flood.

## The mesh

| option | why it was or was not chosen |
|---|---|
| Limit by address only | It does nothing against a stranger behind the same proxy or on the same machine, or for a member whose outgoing address is not the one in the genesis. |
| Let either side dial | Flooding both ends defeats it, and it brings back the race that `mesh.md` avoids. |
| Check the signature of the opening first | Then every stranger costs a signature check, and the opening can be replayed. |
| **A MAC in the first bytes** | Chosen. A stranger costs one hash, and a member is known before any round trip. |

Only the last was built. The key comes from Diffie-Hellman between the two identity keys, so the
genesis is unchanged. The greeting carries the caller's clock only so that a replay can be told from
a new call. A greeting that is not newer gets a second place and is not refused, because a wrong
clock must not cut a validator off. Callers whose greeting is late are shared out by address.

The review's attack was run once on each side, on a busy machine: four validators, a 100 ms round
trip, and 4,000 empty connections a second from the members' own address. Before, the restarted
validator had no peer after 22 s, when the run stopped waiting. Now it voted after 0.4 s, as it does
without the flood.

What remains: a stranger at a member's own address can still push out a call whose first packet was
lost, and the member then calls again. Nothing here helps against a flood that fills the link or the
kernel's backlog. A member can make another sign handshakes as fast as it can call.

## HTTP

Giving hand-ins a pool of their own was not enough. A hand-in shared four things with strangers:
the waiting requests, the upload bytes, the connections, and the queue into the validator's stages,
whose 512 places are fewer than the 1,024 polls that can ask at once. Now a chain has its own places
for the first two, the connection is reserved, and a hand-in waits for the queue where reads do not.
All pools are shared out by address. One budget for all chains' uploads would bound memory better,
but 60 equal shares of 128 MiB are each smaller than a bundle. So each chain has 20 MiB, and a
validator pays that for each chain that it backs. At first 64 hostile chains could reserve all 2,048
connections. Now half can be reserved, in equal shares for each chain.

Anyone who has seen a header can send it with other bytes, and the workers charged the encoding to the chain.
Refusing the sender's address would shut out a producer behind the same proxy. Checking every bundle first
would add an encoding to every block's wait. So a chain's bundles are checked first, in their senders' turns,
only for a minute after a wrong one. Headers' signatures are checked in such turns too, but no test covers that.

Raising the gateway's soft limit of files would only move the attack to the hard limit. So
connections get at most a quarter of whatever is allowed.

## Showing that blocks wait

The age of the oldest pending block would let one slow chain make every validator unready. So the
figure is the wait that more than half of the chains with pending blocks share, and two at least,
without disputed chains. An owner of two slow chains on an idle network could still raise it, so a drawn block
for which either backer reports over 0.5 s now takes its chain out too. `sim/tests/http.rs` holds back the beacon on
a running network, and sees `/readyz`, `lag_s` and the alert's rule trip and recover.
A saved block counts from the moment when nothing of its own chain's keeps it off the log. Only its
backers know of it, so on a large network only they show it. A block that is backed and not yet saved
does not count. Only `/readyz` fails: if reads and hand-ins failed too, a delay would become an outage.
