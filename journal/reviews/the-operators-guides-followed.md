# The operators' guides and the upgrades, tried before version 4

A model that wrote none of [founding.md](../../docs/founding.md) and [operating.md](../../docs/operating.md) followed both once, as of 28f7986f, with real processes on one machine. It had read the service's code before.

Four operators founded a network, one with an encrypted key and one with HTTPS under a private authority. They registered, limited, suspended and resumed a chain, and ran the doctor. They used `hold`, `accept` and `leave` with their `--undo`, and `join`, `admit`, `dismiss` and `rotate`.
A turn followed. One restored its home from the backup, and one moved. Then two lost their disks, and all revived the network by [upgrading.md](../../docs/upgrading.md). The first block's bundle was still served.

| stumble | now |
|---|---|
| `lattice roll` failed just as the turn came, with "this epoch has closed" | It asks the next epoch. No test provokes that race |
| `migrate join` ended with "now run: lattice validator", which in a service's home starts the first epoch | It names `lattice run`, and so does `change join` |
| `migrate prove` refused the genesis that the guide named, since a turn had closed that epoch | The guide says which one to give |
| `migrate status` said that chains were still on their way, when only nobody had joined | It says that |
| Three metrics of the control group had no help text | Fixed |

The manual's writer found three more. `migrate withdraw` claimed success after a whole `join`, `migrate gateway` dropped the token, and a route in `[peers]` could lack its port. All are fixed, the last without a test.

**Not followed:** systemd, of which only the unit's syntax was checked; proxies; `consent`; a newcomer's seating and a departure, which wait a day; a new release; and a ceremony among services.

## Upgrades and revivals

Each case ran once, on four overloaded cores. All held.

| build | cases |
|---|---|
| The last stage's first commit | `upgrade_from_2`, `upgrade_from_3`, `retire_from_2`, `retire_from_3`, `overtaken_queues_from_2`, `overtaken_queues_from_3`, `gap_in_a_queue_of_version_3`, `version_1_stopped`, `version_2_stopped`, `version_3_stopped`, `version_1_replayed`, `version_3_replayed` |
| With the fix of bug 2849 | `revived`, `revived_late`, `revivals_and_changes`, `revived_before_its_copies`, `revived_between_turns`, `services_are_revived`, `every_home_is_lost_in_turn`, `a_closed_epoch_without_a_quorum`, `a_closed_epoch_without_a_quorum_ends` |
| cba5358c, the last change to the product | `upgrade_from_2`, `upgrade_from_3`, `version_1_stopped`, `version_2_stopped`, `version_3_stopped`, `rolled_back`, `revived_from_backups`, `a_reviver_never_returns` |

**Not played in the last stage:** `forty_of_a_hundred`, `twenty_turns`, `a_turn_among_a_hundred` and `a_turn_among_two_hundred`. They need 6 to 24 cores, and the machine had none to spare.
The harness now has ports for 200, but that case has never run, so a turn among 200 is still not shown.
