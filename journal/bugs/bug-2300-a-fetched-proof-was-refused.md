# Bug 2300: `lattice verify` refused what `lattice fetch --proof` had just written

**Fixed.** It was never released. The case `retire_from_3` found it once it verified an idle chain's proof with the newest genesis.

**The cause.** A genesis takes an earlier epoch's proof only with an anchor. Servers add one, but the client asks for none, since it checks the arrival itself. So the command wrote a bare proof, and the refusal said to fetch it again.

**The fix.** The command asks for the anchor too, and verifies it. If no validator has one, it says which genesis the proof needs. That costs one more request, for blocks of earlier epochs only.
