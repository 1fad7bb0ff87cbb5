//! Version 4, whose headers have lines, and the change to it.

use super::{
    Vectors,
    networks::{Epoch, hash, header},
    text,
};
use crate::*;

pub fn add(vectors: &mut Vectors) {
    let old = Epoch::first(4, Vec::new());
    let lined = old.next_of_version(4, 0, 0);
    let later = lined.next(1, 1);
    for (name, epoch) in [("unlined", &old), ("lined", &lined), ("lined-later", &later)] {
        vectors.genesis(name, &epoch.file);
        vectors.proof(name, &epoch.proof());
    }
    vectors.valid("from version 2 to version 4", ["unlined", "lined"]);
    vectors.valid("from version 2 to the second epoch of version 4", ["unlined", "lined-later"]);
    vectors.valid("within version 4", ["lined", "lined"]);
    vectors.valid("from one epoch of version 4 to the next", ["lined", "lined-later"]);
    let fifth = later.next_of_version(5, 0, 1);
    vectors.genesis("fifth", &fifth.file);
    vectors.proof("fifth", &fifth.proof());
    for trusted in ["unlined", "lined", "fifth"] {
        vectors.valid(&format!("to version 5 from the genesis {trusted}"), [trusted, "fifth"]);
    }

    let mail = Mail {
        parent_mailbox: hash("parent mailbox"),
        mailbox: hash("mailbox"),
        body: hash("body"),
        time_ms: 1 << 39,
        until_ms: Some(1 << 41),
        epoch: Some(1),
        opens: vec![header().chain],
        to: vec![header().chain.tag()],
    };
    let full = Header { cpu_ms: Some(70), mail: Some(mail.into()), ..lined.proof().header };
    vectors.proof("lined-mail", &lined.ruling(full, RulingKind::Final, 0));
    vectors.valid("a header with lines and mail", ["lined", "lined-mail"]);

    let on = ["lined", "lined"];
    for (name, signers) in [("its own", &lined), ("a later", &later)] {
        let unlined = signers.ruling(header(), RulingKind::Final, 0);
        let name = format!("an old header in {name} epoch of version 4");
        vectors.forged(&name, on, &unlined, "wrong-format");
    }
    let [lowered, raised] =
        [(1, &lined), (2, &old)].map(|(version, epoch)| Proof { version, ..epoch.proof() });
    vectors.forged("lines in a proof of version 1", on, &lowered, "wrong-format");
    vectors.forged("no lines in a proof of version 2", ["unlined"; 2], &raised, "wrong-format");
    let spelt = text(&old.proof())
        .replace(r#""number":1"#, &format!(r#""number":1,"line":"{}""#, Line::ZERO));
    assert_eq!(vectors.case("a line of zero", ["unlined"; 2], &spelt), Err("malformed"));
}

#[test]
fn a_genesis_knows_which_of_its_ancestors_are_old() {
    let third = Epoch::first(4, Vec::new()).next_of_version(3, 0, 0).next_of_version(4, 0, 0);
    let fifth = third.next(0, 1).next(1, 0).set;
    let are_old = Vec::from_iter(fifth.ancestry().map(ValidatorSet::is_old));
    assert_eq!(are_old, [false, false, false, true, true]);

    let mut forged = fifth.genesis().clone();
    for (since, is_sound) in [(None, false), (Some(0), false), (Some(6), false), (Some(5), true)] {
        forged.follows.as_mut().unwrap().version_since = since;
        assert_ne!(forged.hash(), fifth.hash());
        assert_eq!(ValidatorSet::new(forged.clone()).is_ok(), is_sound);
    }
}
