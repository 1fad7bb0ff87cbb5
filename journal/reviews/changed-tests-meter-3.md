# Tests that changed with the shortage rule

The pace, the questions for room and the spared chains are gone, and so are the tests of their insides.

| test | what changed | is it as strict? |
|---|---|---|
| `backing/pace/tests.rs` | Deleted. `relay/tests/machine/shortage.rs` tests the queue, fair turns, idle chains, the beginning and the end, and `ticks/tests.rs` who signs | They test the new rule. The simulated overloads keep their limits |
| Four tests of asking for room in `deliver/tests/holding.rs`, and `client/tests/deliveries/room.rs` | Two tests of waiting for a grant. One of the four was expected to fail | Stricter: no backer's word counts. The library's own reading of the proof has only the drill `lax-backers` |
| `an_overloaded_backer_joins_another…` | Deleted. Every backer now takes what was under way, which `in_a_shortage_lying_backers_gain_a_chain_nothing` bounds | It tests the new rule |
| `the_smallest_reservations_go_first…`, `a_spared_chains_block_is_fetched…` | Deleted with their mechanism | **No successor.** Small chains now slow down like all others |
| `when_approval_is_the_bottleneck…` | It counts `said_busy` in place of `hand_in_pace` | The limits are the same |
| `on_slower_machines…` | "Refusals end within 15 s" became "the shortage ends within 15 s" | The limits are the same |
| `restored_after_s` in `repair/chunks/tests.rs` | It takes three late wakings to be overloaded, and took two | Only the stand-in changed |
| `mechanisms.txt`, and the planted `stall-a-late-chain-is-shut-out` | `said_busy` must act. The planted bug is ported to the rate | The search has not been run on the port |
| Two tests in `sim/lag.rs`, in which a starved backer cut a credit | The starved validator must say that it is busy | They take three pauses and eight, where they took two and five, since [two hiccups must not count](../bugs/bug-2840-two-hiccups-stop-quick-proofs.md). One pause still must not |
| `see_all_end` of the simulator's teams | It also replaces a `dropped` block, if the relay state shows that an order has ended its rules | Seed 0 at the default pace failed on 929e72f2: a stranger's block 43 got 200, an order then named that block, and nobody posted the rival that the manual asks for. It must still end with a proof, in the same time. A block that is dropped for any other reason is still not replaced |
