//! R10 to R12, when damage has taken the last votes from both files of the record.

use super::*;
use commonware_runtime::{Blob, Storage, WriteOptions};
use lattice_consensus::{
    Rotation,
    wire::{About, EngineMessage, Kind},
};
use lattice_sim::{Setup, simulate};
use lattice_store::disk::SimDisk;

const FOLDERS: [&str; 2] = ["log-record", "log-record-copy"];

#[derive(Clone, Copy)]
enum Damage {
    Zeros,
    Cut,
}

/// The folder's last file, on a disk that nobody else is using.
async fn last_file(disk: &SimDisk, folder: &str) -> (impl Blob + use<>, u64) {
    let name = disk.scan(folder).await.unwrap().pop().unwrap();
    disk.open(folder, &name).await.unwrap()
}

async fn contents(disk: &SimDisk, folder: &str) -> Vec<u8> {
    let copy = SimDisk::new(0);
    copy.restore(&disk.copy());
    let (blob, len) = last_file(&copy, folder).await;
    let read = blob.read_at(0, len as usize, Default::default()).await.unwrap();
    read.coalesce().as_ref().to_vec()
}

/// A leader proposes, the power fails everywhere, and damage takes all that it wrote in that view
/// from `folders`.
fn proposes_once(damage: Damage, folders: &[&str]) {
    const VIEW: u64 = 6;
    simulate(&Setup::new(3, 4), async |world| {
        let leader = Rotation::new(world.validator_set()).leader(VIEW);
        let proposal = Arc::new(Mutex::new(None));
        let seen = proposal.clone();
        world.net().surrender(move |packet| {
            let message =
                EngineMessage::decode(&packet.bytes).filter(|_| packet.lane == Lane::Engine);
            let Some(EngineMessage::Vote { vote, .. }) = message else { return Fate::Deliver };
            match About::read(&vote) {
                Some(About { view: VIEW, kind: Kind::Notarize, .. }) if packet.from == leader => {
                    seen.lock().get_or_insert(vote);
                    Fate::Deliver
                }
                Some(about) if about.view >= VIEW => Fate::Lose,
                _ => Fate::Deliver,
            }
        });
        world.expect("the leader proposes", 30_000, |_| proposal.lock().is_some()).await;
        let proposal = proposal.lock().clone().unwrap();
        let disk = world.machine(leader).disk.clone();
        let synced = disk.copy();
        world.machines.iter_mut().for_each(Machine::crash);
        disk.restore(&synced);

        world.machine(leader).set_sync_ms(0);
        // The first file holds the votes as they are, each write at the same place as in the second.
        let bytes = contents(&disk, FOLDERS[0]).await;
        let vote_at = bytes.windows(proposal.len()).position(|at| *at == proposal).unwrap();
        // A record's header has 12 bytes, with the length of the file from the fifth on.
        let file_bytes = (bytes.len() as u32).to_le_bytes();
        let from =
            (bytes[..vote_at].windows(4).rposition(|at| at == file_bytes).unwrap() - 4) as u64;
        for folder in folders {
            let (blob, len) = last_file(&disk, folder).await;
            match damage {
                Damage::Cut => blob.resize(from).await.unwrap(),
                Damage::Zeros => {
                    let zeros = vec![0; (len - from) as usize];
                    blob.write_at(from, zeros, WriteOptions::default()).await.unwrap();
                }
            }
            blob.sync().await.unwrap();
        }
        world.machine(leader).set_sync_ms(3);
        disk.crash();

        // What was on its way is lost.
        world.skip(1000).await;
        world.machines.iter_mut().for_each(Machine::start);
        world.run_for(10_000).await;
        world.net().release();
        world.run_heights(3).await;
    })
    .unwrap();
}

#[test]
fn zeros_in_both_files_bring_no_contradiction() {
    proposes_once(Damage::Zeros, &FOLDERS);
}

#[test]
fn a_cut_in_both_files_brings_no_contradiction() {
    proposes_once(Damage::Cut, &FOLDERS);
}

#[test]
fn control_zeros_in_one_file_bring_no_contradiction() {
    proposes_once(Damage::Zeros, &FOLDERS[..1]);
}
