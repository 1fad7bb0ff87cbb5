# Bug 4047: past its limit the network does less, and quick proofs stop

**Open, and not tried.** An outside review measured it on version 4, in single runs of 40 validators and 300 chains of small blocks. On 16 cores, 57 of 60 blocks a second became final, and 48 of 120. The share of quick proofs fell from 98% at 45 a second to 20% at 60, and to 1% at 120.

**No test shows it yet.** A small copy in the simulator did not: ten validators on one core finalized no fewer blocks at 120 a second than at 30. It needs a drill on real processes.
