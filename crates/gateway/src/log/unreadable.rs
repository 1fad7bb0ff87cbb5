//! A file goes only if it is damaged, and a bundle is given only for the header that it belongs to.

use super::*;
use lattice_client::Draft as Block;
use lattice_mail::{Envelope, Mailbox, Opened};
use lattice_protocol::{Digest, Head, Header};
use lattice_relay::testing::{Net, chain};
use std::{fs, path::Path};

fn start(net: &Net, root: &Path) -> (Log, Vec<Record>) {
    Log::open(Arc::new(Folder::open(root, &net.validator_set, &chain(0)).unwrap())).unwrap()
}

/// Queues an envelope with the first time under the header of one with the second.
fn queue(net: &Net, root: &Path, times_ms: [u64; 2]) -> (Key, Queued) {
    let [kept, named] =
        times_ms.map(|it| Envelope::new(Mailbox::default(), it, vec![]).before(b"a"));
    let (origin, mail) =
        (net.state.chain(&chain(0)).unwrap().included, Opened::new(&named).unwrap().mail());
    let block = Block::new(
        &net.validator_set,
        &net.producer,
        chain(0),
        origin,
        Digest::ZERO,
        Head::ZERO,
        named,
    );
    let (header, bundle) =
        (Header { mail: Some(mail.into()), ..block.header.body }, Bundle::new(kept));
    let (module, (wishes, is_on_own, is_early)) = (Digest::ZERO, Default::default());
    let signed = Signed {
        turn: 1,
        epoch: 1,
        header,
        bundle: bundle.hash(),
        module,
        wishes,
        is_on_own,
        is_early,
    };
    let log = start(net, root).0;
    log.write_now(&[Record::Bundle { number: 1, bundle }, Record::Signed(signed)]).unwrap();
    log.queued().remove(0)
}

/// Bug 4007. Release 4 could write such a file.
#[test]
fn another_envelope_than_the_headers_counts_as_lost() {
    for (times_ms, is_sound) in [([1, 1], true), ([1, 2], false)] {
        let (net, root) = (Net::new(4, 1), tempfile::tempdir().unwrap());
        let bundle = queue(&net, root.path(), times_ms).1.signed.unwrap().bundle_key();
        let (log, records) = start(&net, root.path());
        assert_eq!(log.bundle(bundle, false).is_ok(), is_sound);
        assert_eq!(records.contains(&Record::Lacks(bundle)), !is_sound);
    }
}

/// Bug 4300. A link to itself cannot be opened, even by root.
#[test]
fn a_file_that_a_start_could_not_read_is_kept_and_read_again() {
    let (net, root) = (Net::new(4, 1), tempfile::tempdir().unwrap());
    let ((key, Queued { path, signed }), aside) =
        (queue(&net, root.path(), [1, 1]), root.path().join("aside"));
    fs::rename(&path, &aside).and_then(|()| std::os::unix::fs::symlink(&path, &path)).unwrap();
    let log = start(&net, root.path()).0;
    assert!(log.reread(key).is_err() && path.is_symlink() && log.first_queued() == Some(1));
    fs::rename(&aside, &path).unwrap();
    log.reread(key).unwrap();
    assert_eq!(log.queued()[0].1.signed, signed);
    fs::write(&path, [0; 100]).unwrap();
    log.reread(key).unwrap();
    assert!(!path.exists() && log.first_queued().is_none());
}
