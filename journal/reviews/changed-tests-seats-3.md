# Tests that seats changed

| test | why | now |
|---|---|---|
| The drill's `the_witness_notices_contradictions_and_nothing_else` | An approval now names a seat, and the witness had seen no relay block | It first sees the block's inclusion. The same contradictions must be caught |
| The simulator's `every_kind_can_be_invented_…` | It took every message that could hold a lined header for one that does. A list of entries now can, and its invented one does not | Such a message must decode, like all others |
| The simulator's witness | Approvals name seats | It judges them by the seat's block, so also those of blocks that are never included |
| `liars_who_abandon_every_bad_draw_…` | Its control, the wins if forfeits cost nothing, had to exceed its own mean of 12, and failed with 10 once the genesis changed | 8 chains use all 128 tries, where 24 used 24. The limit is still half a win for each chain, and the control's mean is five times that |
| `an_abandoned_seat_leaves_no_work_behind_…` | It watched one validator, which began no check after other changes had landed, probably since it was no longer drawn | It watches all honest ones, so none may keep a check. Its times are the same, and the block must never be included |
| The random plans | Nothing would have been seated | Four seeds in five seat all or half of their blocks. Their faults are the same |
