---
summary: "The full argument for R25: seats."
---
# Seats

*This page gives the details of version 4 that [the manual](../../../docs/protocol.md) leaves out.*

[The draw](argument-approval.md#the-draw) takes a pass through the relay chain, and a large bundle takes as long to upload and save. So the backer that accepts such a block's header sends it ahead, and it takes its *seat* in a draw.
Drawn validators begin their checks once they hold their own chunk. By default that is done for bundles from 1 MiB, among 15 validators or more.

**R25. A header can take one seat ahead of its block.**

- It passes [R4](../availability/argument-path.md#inclusion) but for backings, saving and mail, and fits its chain's [floor](../capacity/argument-capacity.md#capacity). It continues the chain's newest seated or included block. No seat is taken once a successor is adopted.
- The seat spends nothing, holds nothing up, and cannot be approved or accused. The block must still pass all of R4.
- A block that is included within 4 s takes over its seat's draw. A later one gets a new draw, like a block without a seat.
- If a rival is included, an ancestor is dropped or the epoch ends first, the chain's seats are *forfeited*. That counts once, and the count crosses all epochs.

| the chain's forfeits | 0 or 1 | 2 to 15 | 16 to 127 | more |
|---|---|---|---|---|
| bits in R6's `need`, for a block with its seat's draw | 30 | 36 | 40 | it gets no seat |

## Why R6 still holds

The header fixes the verdict before the draw, and no honest share of the beacon leaves before the seat is settled. What is new is that liars see the draw before they have signed anything. They can abandon a bad one unpunished.

But the relay chain counts those tries. A chain's seats form one row, and no block in it becomes final unless the first invalid one does. So a row is one try, and ends with that block's inclusion or with a forfeit.
R6's limit adds up all levels, and so has room to spare: the exact odds of one try are under 0.37 × 2⁻³⁰. **All the free tries that a chain ever has add up to under 2⁻³⁰.**
A block whose seat has become void has two draws for one punishment, which is also under 2⁻³⁰. `protocol/tests/needs.rs` works both out.

| what happens | outcome |
|---|---|
| A producer holds its bundle back while it buys the drawn checkers | It has 4 s of relay time, beyond the seconds that R6 assumes anyway. Liars who lead in a row can hold relay time still for their turns. |
| Liars want an honest chain to forfeit | They need a header that its producer signed and abandoned. Delay alone forfeits nothing. The cost is more checks, and at last the wait that it would have without seats. |
| A producer abandons a whole window of seats | Its next block is included as if they had never been. |
| A seated block is invalid, slow, or never saved | Its checkers keep their verdicts, and accuse it if it is included. Their work ends with the seat, and an overloaded validator begins none while it owes a check of an included block, or any dispute is open. |
| An order takes a seated block's terms away | Nobody begins a check, and the block is not included. |
