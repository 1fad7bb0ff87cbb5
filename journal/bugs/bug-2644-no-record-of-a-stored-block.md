# Bug 2644: after a revival, the proof of a stored block gets "no record"

**Fixed.** The case `proof_of_a_loser_after_a_revival` tests it. It is what the fix of [2641](bug-2641-lost-disks-deny-a-stored-block.md) left.

1. Rivals are stored, and one of each pair is never included. Its `/proof` and `/ruling` get 404 `not-final`.
2. The network is revived, with all its disks.
3. Both now get 410 `no-record`, "it was never saved, or is older than the network keeps and may be final". Its status and its bundle are still served.

**Cause.** `Predecessor::ruling` asks the revived epoch's records only for a ruling. `Predecessor::block` also asks them for a header.

The act `crossed` found it, in one of 15,606 requests.

**The fix.** A block whose header is there gets `not-final` if it lies above the revived tip, or if another has the proof for its number. If that proof is lost too, `no-record` is the true answer.
