---
summary: "A large block's header is drawn while its bundle uploads. Forfeits bound the free tries, and seats spend nothing."
---

# Seats

**The problem.** On 500 machines a burst is saved 0.66 s after it is due, and its checks begin at 1.56 s. In between the links are idle.
[The rule](argument-seats.md) lets the draw run beside the upload. `LATTICE_SEAT_BYTES` sets the least bundle that a real backer seats, at any size of network, and `--set seat_bytes=` does so in the simulator.

## Ways to get that overlap

| way | why not |
|---|---|
| Seat only once two backers have signed | They sign 0.45 s after the block is due, which is most of the gain. And liars who withhold the bundle cannot be convicted, so the try is still free |
| Put a beacon share into each availability vote | A threshold signature for each block, no strata, and free tries that only time bounds |
| Seat the header, but begin checks only at the inclusion | An inclusion is settled only two hops before its own beacon comes |
| Check ahead, but show tickets only after the inclusion | It needs no new names for tickets. But about every other block needs a call, which would come as late as before |
| Make the seat a pending block, as a prototype did | Serials, credit, orders, moves and disputes would each need an exception. Abandoned seats stopped their chain |
| One table of needs, and let the registrar pardon forfeits | A hostile registrar could then buy a try every second |
| **Seats apart from pending blocks, which spend nothing** | **Chosen.** Tickets go by the seat's number. The candidate passes R4 and pays as before |

The design raised the bits from the first forfeit on, to 34, 38, 42 and 46, for 1.25 × 2⁻³⁰ in all. But R6's limit is a sum over levels, and the exact odds of a try are 0.28 × 2⁻³⁰ among 600 and under 0.37 at the sizes that we worked out, up to 1,024.
So two forfeits are free, the tiers are 36 and 40 bits, and the sum is under 2⁻³⁰. Among 600, 36 bits take 54 approvals for 48. A seat lasts a flat 4 s, and not 3 s plus its declared time, so that a judge needs no terms.

At one bit, 8 chains that used all their 128 tries won 0 draws. They would have won 30 if forfeits cost nothing.

## What seats gain by themselves

Simulated, with seed 9, on the same build. Each cell is the mean and the p99 in ms, and the checks for a block.

| | without | with |
|---|---|---|
| `burst200` | 2345, 2504; 44.9 | 1744, 1898; 48.0 |
| `burst` among 500, `--rented` | 3611, 4438; 56.2 | 3007, 3547; 57.9 |
| `small` among 600, if every block is seated | 1232, 1456; 72.2 | 1046, 1239; 73.0 |

With `--rented`, saving took 705 ms without seats and 709 with, and at most 840 and 971. So checks that run ahead delay only the last savings of a burst.

On 500 real machines of two cores, with one run each on the same build:

| p50 and p99, s | without | with |
|---|---|---|
| `full-reference` | 3.18, 3.74 | 2.52, 3.18 |
| `full-target-light`, at 71 blocks a second | 3.20, 7.03 | 2.93, 5.14 |

The reference took the same CPU. The light load took 0.707 cores for 0.687, and 104 Mbit/s for 95. **So seats stay:** they had to gain 0.25 s, and to cost no time at 71 blocks a second.
Small blocks are not seated. They would gain 0.2 s in the simulator, but each would add an entry where CPU is short, and no real run has tried that.

## Found on the way

- A validator that heard a beacon before it had settled that height looked at its tickets only once the beacon was on the relay chain. It now looks when it first sees the block.
- A seat without a declared time was taken for a cheap block, so a bundle of just 1 MiB got the checks that save small blocks a call. The gate showed 43.9 checks for 33.2. Such a seat now waits for calls, and the gate shows 33.1. The row of `small` is from before that.
- A review found that a row of ever smaller blocks could exceed the credit, and that seats without a declared time shared the cheapest stratum. Both are mended.

## Left open

- A bundle that is fetched whole is not checked ahead, since its backers are not known yet.
- A chain never gets its forfeits back.
- No test has liars who hold relay time still behind a seat.
