---
summary: "A model that knew nothing of the project followed the manual of version 4. The README's example hung after its first command, and a moved gateway had a new token."
---
# A newcomer follows the manual

The newcomer was a model, which had seen neither the code nor the journal. It read code only after it had finished the README and the tutorial, to name the causes of faults.
Each part ran in an empty folder and in a network namespace of its own, on two busy cores.

**It did not build the programs.** CPU was short, so copies of ready release programs stood in for `cargo build --release` and `cargo run`. The first pass used a build from the start of this work.
The README, the tutorial and the team's steps were repeated with a later build, of about commit bde2b999, and gave the same results.
The README's example, the tutorial and the stopped network's upgrade then passed once more with commit cba5358c. The running upgrade and the variants below ran only with earlier builds.

## What was followed

| pages | steps | result |
|---|---|---|
| README | The first command, and then the example, twice | The example hung (stumble 1). |
| tutorial | All eleven steps | All 42 promised outputs came, in 76 s, or in 273 s when the cores were busiest. |
| api, the JavaScript verifier | A post with a parent and a quick proof, its repeat, a rival, both kinds of proof in both verifiers, history, events, misspelt parameters | Right. The repeat gave the same id, and the rival 409 with `lost_to`. |
| running-a-gateway | A gateway with an archive, three followers (plain, `--from` and `import`), a missing archive, `queue list` | Right, but for `queue list` (fault 1). |
| chains/README | An upgrade, and posts that name the old module and the new | The old one worked until the switch, and then got `wrong-rules`. |
| chains/README, api | Rules in `.wat` that send and receive, `/prepare`, an import from the sender's outbox | The message arrived, and was taken once. |
| upgrading | Four stopped validators of version 3 with a payments chain, taken to version 4, and `migrate export` | Both old blocks were kept, and a third became final. |
| upgrading | The same network, handed over while it ran | The same. |

These claims of the changelog held:

- Given older data, a validator, the service and a gateway print the steps. Hashes of one validator's data and of the gateway's were the same afterwards, and after the migration.
- `change seal` is gone, and `change join --config` puts the new home beside the old one.
- A gateway refuses plain HTTP beyond loopback.
- New proofs have version 2, or 3 if they are quick, and version 3's verifier refuses the former with a clear message.
- The new genesis refuses a stored proof as retired, and passes it once it is fetched again.
- `lattice-payments verify` passes a payment once, and `chain limits` changes only what it names.

## Stumbles in the documents

| | what happened | the fix |
|---|---|---|
| 1 | The README's first command leaves a folder `devnet`. The example used the same folder with another chain, so its devnet refused to start, and its `until` loop never ended. The example's test begins in an empty folder, and could not see that. | The example uses `target/hello`. |
| 2 | The example retried a post that named no parent, which api.md warns against. Pasted again, it made block 2 and verified block 1. | It names the parent, so a repeat is the same block. |
| 3 | The example's result was 64 digits that nothing explained, and they could be glued to the end of the post's answer. It needs `curl`. | The answer ends its line, and the text says both. |
| 4 | api.md's first example used `devnet` too, and did not say that its first line keeps running or where `$ID` comes from. | It has its own folder, and two steps. |
| 5 | After `migrate gateway`, every request got 401, because the token is not copied. | The command now copies it, and the page says so. |
| 6 | `migrate prove` said "there is no folder SHARED", whereas `ceremony plan` makes its folder. Nothing said where `lattice run .` is run. | The page says both. |
| 7 | "`join` keeps the old validator from starting again" did not say how. Version 3's program started with a copy of the old configuration, as the design allows. | The page says how, and warns against such a copy. |
| 8 | Both verifiers refused the answer to a post with `proof=true`, of which the proof is one member. A read with `quick=true` gave the other kind. | api.md says both. |
| 9 | "Each final block, once and in order": the events began with the newest block. | api.md names `after`, and also explains `$RECEIVED`. |
| 10 | The gateway's page named no port. A follower "serves anybody", but listens on loopback. A token file that others can read is refused. | The page says all three. |
| 11 | In the tutorial, the old rules were still "in force" after the upgrade, step 10 was silent for half a minute and then suggested another genesis, and `verify` wrote outside the folder. | A sentence for each. No command changed. |
| 12 | The glossary lacked *devnet*, *quick proof* and *revival*, and `lattice status` says "the log". | They are there. |

## Faults of the programs

None lost data. The last column is as of commit cba5358c.

| | how to repeat it | now |
|---|---|---|
| 1 | With `LATTICE_GENESIS` or `LATTICE_PLAIN_HTTP` set, `lattice gateway queue list` and `drop` exit with 2, and ask for an argument that they do not take. | Fixed. The case `a_queue_is_listed_and_shortened` now sets both. |
| 2 | After a finished `migrate join`, `migrate withdraw` exits with 0 and says "the old validator can start again". The configuration names the new epoch by then, so nothing was withdrawn. | Fixed: it refuses. |
| 3 | `migrate join` and `change join` end by recommending `lattice validator`, which misses turns. The manual says `lattice run`. | Fixed. Only `migrate join` was run again. |
| 4 | A gateway's first start on an archive of version 3 logs the error "the gateway's archive fails", about a file in `rules`. It then writes that file, and the reads that were tried were right. | Fixed with [bug 2870](../bugs/bug-2870-a-whole-archive-gave-410.md): the path was relative, and the error false. |
| 5 | An entry of `[peers]` that is empty or has no port is accepted without a word. | Fixed: the log names the entry. |
| 6 | `lattice --version` prints 0.1.0 in versions 3 and 4, which an upgrade installs side by side. | **Open.** |

## Files that people save

A script wrote each file again as editors and people do, with other line ends, blanks, comments, letters and types. Each variant had to give the same result, or a message that names the cause.

| file | read by | variants | same result | refused, with the cause |
|---|---|---|---|---|
| `config.toml` | `lattice run` | 25 | 20 | 5 |
| token file | `lattice gateway` | 10 | 9 | 1 |
| `genesis.json` | `lattice verify` | 42 | 15 | 27 |
| proof | `lattice verify`, and the JavaScript verifier | 26 | 7 | 19 |
| quick proof | `lattice verify` | 30 | 12 | 18 |
| `.wat` | `lattice chain check` | 23 | 20 | 3 |
| scenario | `lattice-sim` | 29 | 19 | 9 |

The scenario's other variant had an empty name, and was played under it. One of the configuration's 20 should have been refused (fault 5).
For the configuration, "the same" means the same genesis, addresses and checkers. It and the token file, genesis, proof and `.wat` also gave the same result with a byte-order mark and in UTF-16.

## Not tried

`cargo install`, `cargo test`, `lattice chain new`, the explorer in a browser, HTTPS, systemd, the Ethereum chain, versions 1 and 2, and an upgrade with queued blocks or waiting messages.
