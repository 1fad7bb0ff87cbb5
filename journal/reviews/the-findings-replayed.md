# The faults that users found in the first release, replayed

Each fault had been fixed with a test, but nobody had repeated the steps that found it on the finished code. These ran on real processes of 754a8bc6, on a busy machine,
once unless a row says otherwise. Three still showed part of their fault, and are fixed.

## A new user's faults

| fault | result | the test that holds it |
|---|---|---|
| 1. Rejections read alike | "wrong witness", "malformed bundle" | `rules_give_a_short_and_harmless_reason` |
| 2. The doctor counts checkers without cores; eight cores admit 5, 3 or 1 chains | It fails 157 on three cores. Eight cores admit 34 chains of 6 s, 11 of 2 s, or 7 of 500 ms | `the_doctor_fails_closed_ports_and_checkers_without_cores` |
| 3. A closed API passes | The doctor fails, and names it | the same |
| 4. An idle tip's proof expires | It is given | `the_proof_of_an_idle_chains_tip_outlasts_other_proofs_and_every_disk` |
| 5. No other origin may read | Chromium gets a status and an event | `other_origins_may_read_but_not_post_and_caches_keep_only_what_cannot_change` |
| 6. No TLS; a 413 is retried in silence | 5 MiB are final through nginx with TLS, and `submit` names a 413 in 0.6 s. **A gateway that reached nobody still logged nothing** ([761](../bugs/bug-761-the-last-to-move.md)) | `cli/tests/clients/proxies.rs`, `cli/tests/moving.rs` |
| 7. The tutorial's shortcut | It pays with `--first-head`. **Without, the false message remained** ([882](../bugs/bug-882-a-wrong-first-head.md)) | `a_devnet_runs_the_payments_chain_from_its_first_head` |
| 8. An upgrade drops blocks | Nine upgrades among 26 blocks of 5 MiB dropped none | `no_three_upgrades_drop_a_queued_block` |
| 9. Throttling is invisible | The status names the rate, and `waiting_s` is 9 with 13 queued | `its_status_counts_the_wait_of_its_own_queue` |
| 10. A gateway with a retired key is ready | 503, with the reason | `it_is_not_ready_while_the_chains_terms_refuse_every_post` |
| 11. An error passes for an old proof | "a server's error" | `what_is_no_proof_is_called_what_it_is` |
| 12. The README cannot be pasted | It ends with a verified proof | `the_readmes_example_can_be_pasted` |
| 13. Files as people save them | Marks, UTF-16 and `0x` pass. A proof in upper case is refused with that cause | `a_genesis_a_proof_and_rules_are_read_as_windows_saves_them` |
| 14. A client's variable redirects a validator | It is not used, and the log says so | `it_refuses_to_start_wrongly_and_says_why` |
| 15. Gaps in monitoring | Both servers give the release and the free disk, and pass `promtool` | `cli/tests/edge/metrics.rs` |
| 16. The explorer | It finds a chain, a number and an id in upper case, and is legible at 375 px | `cli/tests/explorer.rs` |
| 17. `ceremony show` | **The three new settings had the same fault** ([881](../bugs/bug-881-machines-that-were-given.md)) | `the_options_that_a_plan_shows_make_the_same_plan` |

## Other systems' operating bugs

| fault | result | the test that holds it |
|---|---|---|
| 1. Proxies | 5 MiB pass the script's proxy, and nginx, Caddy, Traefik and HAProxy at an MTU of 1,500. nginx needs its limit of 1 MiB raised | `cli/tests/clients/proxies.rs` |
| 2. A failover behind a balancer | Ready in 5.3 s | `a_validator_that_fails_over_behind_a_balancer_votes_within_15_s` |
| 3. A silent first address | Validators are ready in 0.6 s, and a gateway in 0.8 s | `a_silent_first_address_costs_under_a_second` |
| 4. An outage ends an EventSource | Both readers resume | `cli/tests/edge/event_source.rs` |
| 5. Nobody reads the log | After 120 blocks it answers with a full pipe, and stops in 2 s | `validators_whose_logs_nobody_reads_vote_fail_and_stop` |
| 6. Readers use up a gateway's ports | See below | `readers_share_their_questions_and_hold_up_no_post` |
| 7. A closed mesh port; names with only IPv6 | The doctor fails, and names it. Such a network starts | `the_doctor_fails_closed_ports_and_checkers_without_cores` |
| 8. A panic in a run | The script's symbol is gone, so a copy made a host function panic in the worker. The validator lived, and no dispute began | `a_panic_in_a_confined_worker_is_no_verdict_and_the_run_can_begin_again` |
| 9. The page cache hides damage | Found in 50 s | `store/tests/devices` |
| A liar's verdict races an adopted one | Ten drills of ten pass, where 5 of 18 failed | `no_verdict_is_adopted_while_the_validators_own_is_being_synced` |

The run of schemathesis was not repeated.

`wrk` read at a gateway of four validators, whose address was not loopback's. A post alone was final in 0.20 s. No read failed.

| readers | reads a second | new connections | a post's median and longest wait | the gateway's memory |
|---|---|---|---|---|
| 200, of the tips, for 30 s | 23,000 | 2,884 | 0.14 and 0.23 s | 47 MB |
| 1,000, of the tips, for 20 s | 23,000 | 1,361 | 0.14 and 0.17 s | 79 MB |
| 1,000, of a status, for 20 s | 20,000 | 1,049 | 0.15 and 0.21 s | 94 MB |
| 1,000, of a proof, for 10 s | 63,000 | 1,023 | 0.23 and 0.27 s | 93 MB |
| 32, of a status, for 330 s, on two cores and not four | 8,200 | 911 | 0.15 and 0.70 s | 34 MB, flat |

## The first release's documents

The same calls went to devnets of both releases, and 2,110 statuses, members, schema entries and metrics were compared, with 190 flags and usage lines.
The old tutorial, the old `producer.py`, an old encrypted key and rules written for the old SDK work unchanged. These differ:

- `--least-checkers` and `--idle-blocks` are gone, and so are those members of the genesis and `approval_span_ms`.
- Three metrics went from `_ms` to `_seconds`.
- `?wait=saved` answers with the stage `included`.
- The defaults of three caps are higher, and those of `--from` and `init --api` have changed.

Cards, plans, genesis files, proofs, receipts, both files of a carry-over, certificates, their keys and a scenario were saved in up to 42 ways each.
None was misread, and nothing crashed. Both verifiers refused the same variants.

## What users wait for

| call | small | large |
|---|---|---|
| history with proofs, at a validator, a gateway and an archive: 10 and 2,000 blocks of 1 kB | 2, 20 and 2 ms | 0.19, 1.6 and 1.8 s |
| the same with bundles | 17, 26 and 4 ms | 2.7, 4.5 and 3.1 s |
| the same as events with proofs | 2, 21 and 8 ms | 0.45, 3.4 and 1.0 s |
| filling an archive with those 2,000 | | under 6.1 s |
| a payment's receipt: `prove`, `verify` | 51 and 91 ms | not timed |
| carrying 1 and 101 chains over: `seal` | 1.3 s | 18 s |
| `sign`, which waits for the old network's next snapshot | 56 s | 17 s |
| `accept` | 0.1 to 0.3 s | 0.4 to 0.6 s |
| `lattice verify` among 4 and 600 validators | 18 ms | 1.16 s, **now 0.29** |
| the same for a proof of the tenth epoch | 41 ms | 2.3 s, **now 1.4** |
| the JavaScript verifier, first and tenth epoch | 0.7 and 1.2 s | 5.0 and 5.9 s |

The last three rows are medians of three on four cores. Every command paid that second, since it checked each proof of possession in turn. They are now checked in weighted batches,
which took the CPU time from 1.15 s to 0.62, and the batches share the cores, which gives the rest.

A registration that is refused for capacity still takes up to 20 s to end, although its progress line gives the reason earlier. That was left as it is.
