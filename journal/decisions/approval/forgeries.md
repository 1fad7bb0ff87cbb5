---
round: 2
topic: "Closing the holes"
summary: "After one forged signature has spoilt an aggregate, only proven ones are combined."
---

# Forged signatures that spoil an aggregate

A saved certificate is the sum of 400 signatures, and a beacon is interpolated from 401 shares. Checking the
result takes one pairing, and checking every part takes 400. So we check only the result, and search for the
bad parts by halving when it is wrong.

## The problem

The first version removed the bad parts and tried again with everything that had arrived meanwhile. A review
showed that 199 liars can each send one forgery just before each try. In a copy of that loop a certificate took
19 s and a beacon 22 s. Every try repeated the whole search, and the next block started from nothing.

## Options

| option | tries that liars can spoil | cost when nobody lies |
|---|---|---|
| check every signature on arrival | none | 400 pairings, about 0.5 s (arithmetic) |
| ignore a forger for good | one for each liar | none |
| **after one failure, combine only proven signatures** | one for each aggregate | none |

We took the third (`protocol/src/partials.rs`), and added the memory of the second in a harmless form. Ignoring
a forger would turn an operator's wrong key file, once corrected, into a lasting fault, and a bare quorum needs
everybody. So a known forger's signature is set aside, and checked only when the others have not sufficed in time.

With 10 liars of 31 who each forge before a try, the old loop failed ten times and the new one fails once
(`a_new_forgery_before_every_try_spoils_only_the_first`). Drills and the simulator have the attack as
`trickle-forgeries`.

## What failed

At first a forgery kept its signer's place in that aggregate for good, as it had before. The simulator's new liars
showed the flaw at once (seeds 5095 and 5097): with two forgers of six, a beacon needs one of them, and it never
came even after they had turned honest. A later signature now replaces a forged one.

## What is left

A validator that meets 199 new forgers at once searches for about 0.8 s, once in its life as a process. Beacons
rotate among collectors, so early in an attack each beacon pays that.
