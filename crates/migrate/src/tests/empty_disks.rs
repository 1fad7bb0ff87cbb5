//! Bug 4520. An empty data directory may be a disk that is not mounted.

use super::liars::{Room, play};
use crate::{Disk, Terms, disk::DataFolder, evidence::Evidence, meeting::Meeting};
use lattice_protocol::Machines;
use std::time::Duration;

fn enter(room: &Room, index: usize, disk: Disk) -> Meeting<'_> {
    let (stopped, machines) = (&room.stopped, Machines::AMPLE);
    let own =
        if disk == Disk::Here { stopped.evidence() } else { Evidence::new(stopped.old.clone()) };
    let terms = Terms { absent: 0, machines, change_failed: false, has_notes: true, disk };
    room.enter_on(("shared", index), terms, own)
}

fn go_on(room: &Room, disks: [Disk; 4]) -> bool {
    play(&mut Vec::from_iter((0..4).map(|index| enter(room, index, disks[index])))).is_some()
}

#[test]
fn empty_disks_count_as_lost_only_if_the_others_have_a_voter_of_every_quorum_or_operators_say_so() {
    use Disk::{Empty, Here, Lost};
    assert!(go_on(&Room::new(), [Empty, Empty, Here, Here]));
    for answer in [[Here, Lost, Lost, Lost], [Here, Here, Empty, Empty]] {
        let room = Room::new();
        let mut meetings =
            [0, 1, 2, 3].map(|it| enter(&room, it, if it == 0 { Here } else { Empty }));
        meetings[..3].iter_mut().for_each(|it| _ = it.step(Duration::ZERO).unwrap());
        for meeting in meetings[1..].iter_mut().rev() {
            let refusal = meeting.step(Duration::ZERO).unwrap_err();
            assert!(refusal.to_string().contains("--disk-lost"), "{refusal}");
        }
        assert!(play(&mut meetings[..1]).is_none() && go_on(&room, answer));
    }
}

#[test]
fn a_report_of_version_4_is_still_read() {
    let bound = [&0_u64.to_le_bytes()[..], &[2], &[0; 8]].concat();
    let report: crate::reports::Report = lattice_protocol::decode(&bound).unwrap();
    assert!(report.stage == crate::reports::Stage::Bound && !report.is_empty);
}

/// Bug 4740. A start on a bare mount point leaves an owner's mark, and can fetch the relay chain from peers.
#[test]
fn a_disk_that_has_not_voted_is_blank_whatever_a_start_has_left_on_it() {
    let stopped = super::Stopped::of_version(4);
    let is_blank = || {
        let folder = DataFolder::open(&stopped.data(0), stopped.old.clone(), None).unwrap();
        folder.is_blank(&folder.evidence(&super::quiet()).unwrap()).unwrap()
    };
    assert!(!is_blank());
    stopped.lose("log-record");
    assert!(is_blank());
}
