# Outside checks that changed in the last stage of version 4, and second readings

The reader wrote no product code, and none of the tests that it read.

## Its own changes

| check | why | what it demands now | is it as strict? |
|---|---|---|---|
| The acts that cross features | Nobody asked a restarted validator, so `recovers` could not tell | Every validator is asked for its status every 3 s | Yes. The load is a little higher |
| `recovers`, in those acts | It knew only the first epoch's validators | Those of every epoch | Stricter |
| `recovers` | A power cut pauses a validator and then kills it. The rule counted from the end of the pause, while the act still kept it switched off, which added 9 s in one record | It counts from when the last of its faults has ended. The 90 s are unchanged | It no longer counts time in which the validator did not run |
| `kept` and `no`, after a revival | See the first row below | A final block whose chunks are gone may get 503, and still no 404 or 410 | Stricter |
| `same`, in the acts that cross features | A gateway had signed a parent again, and the record had that twin's id only in its child's header. So the child seemed to be on another parent | A parent is known by its child's `parent_line` too, as it already was by its own `line` | Yes. A child on a parent with other bodies still fails |
| `liar.py late`, which `handovers` uses | It repeated old locks | It denies all locks at once | A stronger liar |
| `minute`, only in the new act `rationed` | The documents count a shortage's 60 s from the grant | While the act slows the workers, a wait counts from the last answer that denied that block its grant | New. No other act slows workers, so there it is unchanged |

## The third stage's late rows

| change | verdict | why |
|---|---|---|
| [The judge](changed-tests-tester-3.md): `kept` and `no` in the acts with a revival | **Milder than it had to be,** and mended above | The count of chunks that are left is right, and `stored` adds a demand. But it dropped every failed read of such a bundle, so a 404 or 410 for a final block would have passed. P36 does not depend on chunks |
| `spared`, by each epoch's numbers | As strict | A number that no status had named fell back to the first epoch's, and could have hidden an honest validator behind the liar's. Now that all are asked, every honest one is named |
| `vouched`, `certain` and `fresh` | Stricter | They only lost an exemption. `tests/test_quick.py` shows each failing. On real processes, three of four validators that denied their locks made reads stale, and one did not |
| [Ethereum](changed-tests-lead-3.md): "one that would take seconds is dropped" | As strict | The same helper demands the same of a transaction that is still over its share. P-256 moved to the test below, with all the gas |
| "the worst that the budget lets in is final" | Stricter | Three caps on gas went, and nothing else changed |
| `a_current_stage_takes_one_request_among_600_…` | As strict for locks, **a little milder for reads** | Four readers still share one round of at most 600 requests, and a quorum must now be asked. Their reads were bounded by 8, and are now by 8 for each round trip that they wait. A lone reader keeps the bound of 2 |

## This stage's

| change | verdict | why |
|---|---|---|
| [`removed_mailboxes` and `mailboxes_by_readyz`](changed-tests-lead-4.md) | As strict | Only their preparation waits, for a ruling that they always needed. Every demand after it is unchanged |
| [The tests of wide parcels](changed-tests-path-4.md) | As strict | The five that went all turned that mechanism on. The one that stays keeps its order and its bound of one flight for narrow parcels |
| `trial_changes` | Stricter | Two chains must get five more final blocks while the trial still runs |
| `Server.wipe` under `lattice run` | As strict | It waits for the killed service's validators before it deletes their disk, and fails if one lives for 20 s |
| The planted bug `a-post-takes-no-look` | As strict | It expects the same violation. Only the planted line moved |
| `behind_a_twin_after_a_revival` | Stricter | It no longer expects bug 3030 |
| [Ethereum's forger](changed-tests-evm-4.md) | As strict | Only who is handed the forgery changed, which makes the attack surer. The verdict, the punishment and the recovery are demanded as before |
| The bridge's wait for a receipt | As strict | The same receipt within the same limit |
| The planted bug `skip-the-re-encode` | As strict | Its test must still fail by a violation of the checker. "Signed a false verdict" is the first harm that this very bug does |
