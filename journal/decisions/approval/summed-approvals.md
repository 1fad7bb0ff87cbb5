# Approvals are summed and tickets stratified, which costs CPU and saves most of the relay chain's bytes

[The protocol](argument-approval.md) has what we built, and [the experiment](../../../experiments/hash-approvals/README.md) the other design and the commands.
Simulated figures are of one seed, with a machine of 8 cores for each validator.

## The problem

[Hash approvals](tickets.md) took 114 bytes each. A block's certificate had 5.6 kB when calm, and 10.7 kB with a third silent. At 71 blocks a second that is 0.8 MB a second.
A third of the leaders stalling for 2 s leave a relay block of 1 MiB about every 1.3 s, so the relay chain was full with no margin (calculated).

And tickets were independent, so the busiest of 600 validators drew twelve of a burst's 60 bundles where the mean is five. Its link set the tail.

## The comparison

| 600 validators | hashes, independent tickets | sums, strata |
|---|---|---|
| the reference's burst, simulated on one commit: mean, p99 | 3.30 s, 3.65 s | 3.16 s, 3.29 s |
| the same, on the commits just before and after the change | 3.31 s, 3.56 s | 3.13 s, 3.26 s |
| a third withholds, among 200, both with the short wait | 5.54 s, 8.27 s | 5.19 s, 8.04 s |
| relay bytes for each of the reference's blocks, with its candidate | 6.4 kB, and 1 of commitments | 1.2 kB |
| 71 blocks a second, a third stall as leaders and never approve: bytes a block | 10.6 kB (calculated) | 1.0 kB |
| the largest relay block in that run, of 1,049 kB allowed | not played | 215 kB |
| a voter's CPU for one certificate in a relay block | 0.2 ms | 2.1 ms |
| for each of 60, with all their secrets | 0.06 ms | 0.7 to 0.9 ms |
| a snapshot with 60 blocks waiting | 1,093 kB | 132 kB |
| `six-hundred` on real processes, 30 s of it, in turns: p99 | 23.3, 13.6, 13.6 s | 15.8, 20.7, 15.6 s |
| its medians | 10.5, 8.6, 8.4 s | 10.1, 12.0, 9.7 s |
| its CPU-seconds, and those that the host withheld | 1,931 (33), 1,748 (5), 1,705 (3) | 1,823 (5), 1,899 (27), 1,787 (3) |
| its Mbit/s from each validator | 3.6 to 4.0 | 2.7 to 2.9 |
| `short-of-cpu`, before reservations: blocks final, longest accepted wait | 547, 51 s | 511, 42 s |
| the same with reservations | 318, 67 s | 318, 84 s |

The CPU times are real, from a machine with more busy threads than cores. The run at 71 blocks a second had 9 s of load.
Strata and sums share the secret for each draw, so they were built together. Prototypes gave strata alone 0.18 s of the mean and 0.42 s of the p99, and small certificates alone nothing in a calm network.

**The price is about 0.8 ms of each validator for each block.** That is 6% of a core at 71 blocks a second. But 600 validators on one machine pay it 600 times, and that machine is full.
In the runs that the host did not disturb, sums took about 4% more CPU and 2 s more of the p99. Both designs miss that drill's 8 s. We chose sums, because a full relay chain breaks the 60 s on real networks, while only a drill puts 600 validators on one machine. **The aim of 2.8 s for the reference is missed:**
of its 3.16 s, approval takes 1.03, the draw 0.71, saving 0.66 and the proof 0.57.

## Ways to small certificates without pairings

All were ended by argument or arithmetic.

| idea | what ended it |
|---|---|
| Keep hash approvals, cache their trees' nodes in the state, and use nodes of 16 bytes | About 3.6 kB when calm and 5 under attack, and more state. Half the bytes leave no margin for a run of stalls. |
| A hash chain of approvals | Revealing one link approves all earlier blocks, so one slow or invalid block holds up all later ones. |
| One Ed25519 signature for each validator and draw | As much CPU as the sums at 71 blocks a second, and a quick block waits for its draw's slowest. |
| Each voter checks a private sample of the sums | It must be about two thirds of them, and makes the relay chain's own safety a matter of odds. |
| A plain sum without weights, which saves a quarter | A leader could shift value between two certificates, and neither would be evidence. |

One saving was built. The sums share their final pairing with the relay block's saved certificates, which is 0.65 ms less for a relay block that has both (calculated from the simulator's prices).
The weights are a hash of everything checked, the plain sum included. Without that, an error in it could be chosen to cancel the others.

## The rules that keep it sound, and the attack on each

The tests are in `crates/relay/tests/machine/draws.rs` unless it says otherwise.

| rule | attack | test |
|---|---|---|
| Voters work out each signer's tranche. | Real approvals by those who hold a neighbour's low tickets. | `a_bitmap_proves_no_ticket_…` |
| Secrets go by draw, and only the first commitment counts. | A liar shows another link, or commits again. | `a_liar_has_one_secret_for_a_draw_…` |
| A chain follows from key, genesis and range. A secret leaves only with its beacon. | Another validator, index or network; a wipe. | `a_secret_leads_only_…` in `protocol`, `no_secret_leaves_…` in `validator` |
| Approvals carry their secrets. | A liar approves and withholds it. | `a_liar_that_withholds_its_secret_…` |
| Somebody unknown always checks in the end. | An attacker knows every tranche. | `an_overdue_block_is_checked_…` in `validator` |
| Sums are weighted, and in the group. | A leader swaps two signatures. | `a_leader_cannot_shift_value_…`, `nor_between_…` |

At one bit of soundness, 30 liars' stratified tickets forge as often as R6's formula says (`protocol/tests/needs.rs`). The simulator's checker and a drill's audit read draws, seats and secrets with code of their own.

## Secrecy: volunteers, and not a second kind of ticket

One secret shows a validator's tranche for every block of its draw, also those far above the ceiling. The design therefore let it decide only tranches up to about 40.
Above that, checkers came in a private order, and only `faulty` + 1 approvals counted. A draw that is a few tickets short would then need 201 checks and about 20 s, once in a thousand blocks when a third is silent.

We kept R6 as it was, and asked what the secrecy of high tickets protects.

- **Not safety.** An attacker who picks 20, 30 or 40 of its 200 after the draw forges exactly as often whether it sees tickets up to level 22 or all of them: 88, 1,343 and 3,942 times in 5,000 (`bribes.py`).
  Tickets up to 22 were always shown at once. R6 has never held against such an attacker.
- **That somebody checks whom the attacker could not silence beforehand.** Volunteers give that, at the rate at which a stalled collector calls. They need no ticket in the relay chain's rules, and are shown to nobody before their verdict.

What is lost: an attacker who can silence validators, but only slowly, now has notice of who will be called. It can delay a certificate as a quick one always could.

## Smaller choices and wrong guesses

- **Chains have 64 links, not 512.** An absent liar makes everybody hash less far, and the test in which an outage outlasts the tickets still sees them run out. Commitments then cost 4 kB a second at four draws a second.
  A validator that is down for over half a minute of a busy network comes back without tickets for a moment.
- **A block has no lot of its own.** One offset below 100m makes each tranche uniform, and saves a hash for each signer.
- **We guessed 0.5 ms for a certificate,** from the simulator's prices. The real figure is 0.7 to 0.9, so simulated runs flatter sums somewhat.
- **A sum that fails although each part is good was first tried again for ever.** Two liars with opposite keys can cause that. The collector now gives that sum up.
- **Volunteers first waited in proportion to the backers' figure for the run,** so two lying backers could have kept them away. The chain's allowance now caps it.
