//! Bug 4004. A network of version 3 is revived long after it has stopped.

use super::{Stopped, arrived};
use lattice_protocol::{Digest, Header, Mail};

#[test]
fn only_an_old_queue_may_still_take_the_stopped_epochs_letters_after_a_day() {
    let stopped = Stopped::of_version(3);
    let (new, proofs) = stopped.closed(&stopped.successor());
    let late_ms = new.opening().unwrap().time_ms + 3 * new.params().retention_ms;
    let state = arrived(&new).apply(&new, late_ms, &[]).unwrap().state;
    let tip = &proofs.last().unwrap().header;
    let is_admitted = |number, epoch| {
        let mail = Mail {
            parent_mailbox: Digest::ZERO,
            mailbox: Digest::ZERO,
            body: Digest::ZERO,
            time_ms: 0,
            until_ms: None,
            epoch: Some(epoch),
            opens: Vec::new(),
            to: Vec::new(),
        };
        state
            .admit_letters(&new, &Header { number, mail: Some(mail.into()), ..tip.clone() })
            .is_ok()
    };
    assert!(is_admitted(tip.number + 1, 1) && !is_admitted(tip.number + 1, 0));
    assert!(!is_admitted(tip.number + 1_000_000, 1) && is_admitted(tip.number + 1_000_000, 2));
}
