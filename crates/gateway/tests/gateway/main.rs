//! A real gateway among scripted validators. `docs/api.md` has the rules that it must keep.

mod answers;
mod archives;
mod disks;
mod endings;
mod followers;
mod gaps;
mod health;
mod key_changes;
mod lagging;
mod long_lists;
mod lost;
mod lost_disks;
mod old_terms;
mod padded_proofs;
mod readers;
mod repeats;
mod rivals;
#[path = "../../../client/tests/support/signing.rs"]
mod signing;
mod slow_rules;
mod stand_in;
mod strays;
mod terms;
mod twins;
