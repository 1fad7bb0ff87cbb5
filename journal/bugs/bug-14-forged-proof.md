# Bug 14: `lattice verify` passed a forged finality proof

**Fixed.**

**How it showed.** Once any validator was disabled, anybody could add the public evidence from `/v1/offences` to a made-up
proof. `verify` exited with 0 and printed the id of the *invalid* block, so the tutorial's `verify | grep $BLOCK` passed too.

**Cause.** The file chose what it was checked as: any object with a member `offence` was evidence, and its other members were ignored.

**Fix.** The caller chooses. Plain `verify` passes only a finality proof, `--block ID` only that block's, and `--offences` only evidence.
A file passes only if it is, as JSON, exactly what was verified: it is parsed from its bytes, which refuses a repeated member, and then written
again and compared, which refuses an added one at any depth. Nothing is printed unless all of a list holds. The tutorial, the README and
`docs/api.md` now name the block, so the exit code is the whole check.

**Tests.** `cli/tests/true_answers.rs` has the first case, on a devnet. `cli/tests/verify.rs` mixes the two kinds, and spoils each object of each in turn.

**Old tests changed.** `cli/tests/clients/offences.rs` and check 6 of `testing/outside` give `--offences` for evidence. What they require is the same.

**Cost.** A script that checks evidence must say `--offences`. An offence's `height` is not signed by anybody, so it is neither checked nor printed.

## The second reading

It held. Read again for a proof of another kind of ruling, repeated and added members, a list that holds only in part, and output before a refusal.
`offences.rs` and outside check 6 are as strict as before: only the option is new. One new test framed "the next validator", who may be the other guilty backer
after any change to the draw. It now names an innocent one.

**Who found it.** The review of commit 5a09828.
