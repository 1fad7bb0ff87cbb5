//! `golden/release-4/steps` has relay blocks from the tests of dbfcd1be, each with the state before it and
//! the roots that its machine gave. `lattice migrate` relies on today's machine giving the same.

use lattice_protocol::{Digest, Entry, ValidatorSet, decode};
use lattice_relay::State;

/// A snapshot's state and its root, the next block's time and entries, and that block's two roots.
type Step = (Vec<u8>, Digest, u64, Vec<u8>, [Digest; 2]);

#[test]
fn its_states_are_read_and_go_on_as_they_did() {
    let file = include_bytes!("../../../../golden/release-4/steps");
    let epochs: Vec<(Vec<u8>, Vec<Step>)> = decode(file).unwrap();
    assert_eq!(epochs.iter().map(|it| it.1.len()).sum::<usize>(), 96);
    for (genesis, steps) in epochs {
        let set = ValidatorSet::from_json(&genesis).unwrap();
        for (bytes, root, time_ms, entries, roots) in steps {
            let state = State::read_in(&set, &bytes).unwrap();
            assert_eq!(state.root_in(&set), root);
            let entries: Vec<Entry> = decode(&entries).unwrap();
            let applied = state.apply(&set, time_ms, &entries).unwrap();
            assert_eq!([applied.state.root_in(&set), applied.rulings_root()], roots, "{entries:?}");
        }
    }
}
