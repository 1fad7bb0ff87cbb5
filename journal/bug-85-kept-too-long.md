# Bug 85: data outlives its retention after an outage or a new disk

**Open.** It is a cost of the fix of [bug 1](bug-01-clocks-ahead-at-a-start.md), which lost data and so was worse.

**How it shows.** Promise P41 says that once its retention is over, a bundle gets 410 and its space is freed. No data is lost, and every bundle that is served is the right one, but the promise breaks in four ways.

- Time switched off ages nothing. After 52 hours with everything off, a bundle gets 200, and will for another day.
- A restored chunk gets a whole life, so it stays for up to 25 hours after the others.
- A new disk takes every ruling for new. So a bundle lives for as long as all disks go on being replaced: with a retention of 24 s, one was served after 327 s.
- While the last holder of a block that was only saved has yet to prune, and a third are silent, the answer is "try again". It used to be "expired" or "unknown".

**Who found it.** A tester of the promises, and a second reader who saw that the tests which had demanded these things had been rewritten to demand less.

**The cause.** Ages go by each disk's running time, and by nothing else.

**Why an outage cannot be told from clocks that are ahead.** Take two runs that are the same until all validators stop. In the first they start two days later, with right clocks. In the second they start
a minute later, with clocks that are two days ahead. The monotonic clock does not outlive a restart of the machine, and relay time follows the wall clocks. So every validator has the same disk, reads the same
clocks and gets the same messages in both runs, and must do the same. P41 demands that it deletes in the first, and P2 and P63 that it does not in the second. Only a source of time that is trusted more than
the wall clocks can separate them. The argument holds when most validators were off. It does not cover a single holder that was off, or new disks.

**Left to try.** None of these has been tried.

- Let the operator vouch for the length of an outage, or take it from a signed time service.
- Let a new disk, or one that was off, ask its peers for their milestones, and take the age that a third and one vouch for. One of those is honest, and an honest age is a lower bound, so liars could end no life
  early. That would give a ruled block's restored chunk only the rest of its day. It must not bring back [bug 4](bug-04-repair-shortens-a-life.md), in which a block is saved again while it is being restored.
- For a block that was only saved, take a deadline that enough holders vouch for. That is harder, since honest holders may have missed its last saving.

**The tests** are in `sim/tests/retention/kept_too_long.rs`. They keep the old demands, and are expected to fail. So is the case `expiry_after_an_outage` of `testing/promises/cases.py`, on real processes.
