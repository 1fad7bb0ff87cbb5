//! A network of seven stops with blocks that are included, and have no certificate.

use super::{
    Stopped,
    liars::{play, stale},
    promised::{kept, lock, sealed, snapshot, stopping},
    quiet,
};
use crate::{
    Disk, Terms,
    disk::DataFolder,
    estate::Bequest,
    evidence::{Evidence, Item},
    exchange::Revivers,
    judging::Judge,
    meeting::Meeting,
};
use lattice_erasure::{Code, Encoding};
use lattice_executor::toy;
use lattice_node::{
    ceremony::{Agreement, Body, ChoiceId, Folder, Letter, Vote},
    estate::held,
};
use lattice_protocol::{BlockId, Digest, Entry, Head, Header, Machines, encode};
use lattice_relay::{
    Refusal,
    testing::{Net, chain},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

struct Scene {
    net: Net,
    encodings: BTreeMap<BlockId, Encoding>,
}

impl Scene {
    fn new() -> Self {
        Self { net: Net::new(7, 2), encodings: BTreeMap::new() }
    }

    fn include(&mut self, index: usize, is_valid: bool) -> BlockId {
        let (net, bundle) = (&mut self.net, [0, 0, 0, 0, self.encodings.len() as u8].repeat(20));
        let (plain, thresholds) = (net.header(&chain(index), 0), net.validator_set.thresholds());
        let encoding = Code::new(thresholds.size(), thresholds.data_chunks()).encode(&bundle);
        let header = Header {
            head: Head(toy::head(u64::from(!is_valid), plain.parent_head.0, &bundle)),
            bundle_bytes: bundle.len() as u32,
            chunk_root: Digest(encoding.root()),
            line: plain.line_of(&bundle),
            ..plain
        };
        let id = header.id();
        net.step(&[Entry::Candidate(net.candidate(header).into())]);
        self.encodings.insert(id, encoding);
        id
    }

    /// The tips on which six agree, of whom so many are `holders`. The seventh leads first, and may offer a `claim`.
    fn tips(&self, holders: usize, claim: Option<&[BlockId]>) -> [BlockId; 2] {
        let (net, root, progress) = (&self.net, tempfile::tempdir().unwrap(), quiet());
        let (roll, shared) = (Revivers(net.validator_set.clone()), root.path().join("shared"));
        std::fs::create_dir(&shared).unwrap();
        let (liar, folder) =
            (Agreement::new(&roll, 0).leader(0), Folder::open(&shared, &roll).unwrap());
        let (machines, seed) = (Machines::AMPLE, &net.keys[usize::from(liar)].seed);
        if let Some(valid) = claim.map(|it| BTreeSet::from_iter(it.iter().copied())) {
            let choice = encode(&(machines, vec![snapshot(net)], valid));
            let choice = ChoiceId::offer(&roll, &folder, &choice).unwrap();
            for body in [Body::Proposal(0, choice), Body::Vote(Vote::Notarize(0, choice))] {
                folder.post(&Letter::new(&roll, seed, liar, body)).unwrap();
            }
        }
        let spoiled = |it: &Encoding| lattice_erasure::Chunk { index: 1, ..it.chunk(0) };
        let junk = Item::Chunks(self.encodings.iter().map(|it| (*it.0, spoiled(it.1))).collect());
        folder.add(&format!("evidence-{}", junk.name()), &encode(&junk)).unwrap();

        let enter = |(at, index): (usize, u16)| {
            let own = move |ids: &BTreeSet<BlockId>| {
                let chunk = |id: &BlockId| (*id, self.encodings[id].chunk(index.into()));
                Ok(ids.iter().filter(|_| at < holders).map(chunk).collect())
            };
            let notebook = root.path().join(index.to_string());
            std::fs::create_dir(&notebook).unwrap();
            // Only the last has the relay blocks, so the holders learn late what is pending.
            let known = Evidence::of(roll.0.clone(), (at == 5).then(|| snapshot(net)));
            let terms = Terms {
                absent: 1,
                machines,
                change_failed: false,
                has_notes: true,
                disk: Disk::Here,
            };
            let own = (known, Judge::new(Box::new(own), &progress));
            Meeting::new((&roll, &net.keys[usize::from(index)]), (&shared, &notebook), terms, own)
        };
        let honest = net.everyone().filter(|it| *it != liar).enumerate();
        let mut meetings = Vec::from_iter(honest.map(|it| enter(it).unwrap()));
        let closings = play(&mut meetings).unwrap();
        assert!(closings.iter().all(|it| *it == closings[0]));
        let account = &meetings[0].chosen.as_ref().unwrap().successor.account;
        [0, 1].map(|index| account.tips[&chain(index)].1)
    }
}

/// Bug 4019.
#[test]
fn a_saved_block_is_kept_if_it_is_valid_whatever_a_leader_says() {
    let mut scene = Scene::new();
    let [first, second, invalid, its_child] =
        [true, true, false, true].map(|it| scene.include(0, it));
    let other = scene.include(1, true);
    let claims = [&[][..], &[first, other], &[first, second, invalid, its_child, other]];
    for claim in claims.map(Some).into_iter().chain([None]) {
        assert_eq!(scene.tips(3, claim), [second, other]);
    }
}

#[test]
fn a_block_that_nobody_can_rebuild_is_not_kept_on_a_leaders_word() {
    let mut scene = Scene::new();
    let block = scene.include(0, true);
    assert_eq!(scene.tips(2, Some(&[block])), [BlockId::ZERO; 2]);
}

/// Bug 4640.
#[test]
fn the_proof_of_a_lapse_keeps_its_block_out_although_the_relay_block_is_lost() {
    let (mut net, serials, headers) = stopping();
    let mut items = Vec::from_iter(serials.map(|serial| lock(&net, serial)));
    items.push(snapshot(&net));
    let applied = net.lapse(serials[1]);
    let mut forged = net.proof(&applied, 0);
    (forged.header, forged.ruling.block) = (headers[0].clone(), headers[0].id());
    items.extend([forged, net.proof(&applied, 0)].map(|it| Item::Proof(it.into())));
    assert_eq!(kept(&net, items.clone()), [headers[0].id()]);

    let state = super::arrived(&sealed(&net, items).0);
    assert_eq!(state.admit(&net.sign(headers[1].clone())), Err(Refusal::Lapsed));
}

/// Bug 4020. Without the relay blocks after the snapshot, the newest chunks are of blocks that were only stored.
#[test]
fn a_bequest_lists_the_stored_blocks_with_their_signatures_also_through_a_second_revival() {
    let stopped = Stopped::of_version(4);
    let known = stale(&stopped);
    let successor = known.successor(Machines::AMPLE).unwrap();
    let ((new, closing), busy) = (stopped.closed(&successor), "busy".parse().unwrap());
    let bequeath = |from: &Path, name: &str| {
        let (old, to) =
            (DataFolder::open(from, stopped.old.clone(), None).unwrap(), stopped.root.join(name));
        std::fs::create_dir(&to).unwrap();
        let bequest =
            Bequest { old: &old, known: &known, successor: &successor, closing: closing.clone() };
        bequest.write(&to, &new, &quiet()).unwrap();
        held::read(&to, &busy).unwrap()
    };
    let listed = bequeath(&stopped.data(0), "first");
    let numbers = |it: &Evidence| it.successor(Machines::AMPLE).unwrap().account.tips[&busy].0;
    let (kept, newest) = (numbers(&known), numbers(&stopped.evidence()));
    assert!(kept < newest && listed[0].body.number == kept + 1);
    assert!(listed.iter().any(|it| it.body.number == newest));
    assert!(listed.iter().all(|it| it.check(&stopped.old).is_ok()));
    assert_eq!(bequeath(&stopped.root.join("first"), "second"), listed);
}
