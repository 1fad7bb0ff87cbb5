//! Whole founders in a real folder, taking turns on a clock of the test's. The first leader cheats.

use super::{
    Attendee, Body, ChoiceId, Folder, Letter, Outcome, Plan, Tally, Vote, agreement_tests, observe,
};
use lattice_protocol::{Digest, Seed, ValidatorIndex, encode};
use std::{fs, path::PathBuf, time::Duration};
use tempfile::TempDir;

struct Room {
    dir: TempDir,
    plan: Plan,
    seeds: Vec<(ValidatorIndex, Seed)>,
}

impl Room {
    fn new() -> Self {
        let (plan, seeds) = agreement_tests::plan(4);
        Self { dir: TempDir::new().unwrap(), plan, seeds }
    }

    fn shared(&self) -> PathBuf {
        self.dir.path().join("shared")
    }

    fn folder(&self) -> Folder {
        fs::create_dir_all(self.shared()).unwrap();
        Folder::open(&self.shared(), &self.plan).unwrap()
    }

    fn files(&self) -> Vec<PathBuf> {
        let folder = self.shared().join(self.plan.fingerprint().to_string());
        fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
    }

    fn attendee(&self, place: usize) -> Attendee<'_> {
        let notebook = self.dir.path().join(place.to_string());
        Attendee::new(&self.plan, &self.seeds[place].1, (&self.shared(), &notebook)).unwrap()
    }

    fn cheaters(&self, body: Body) -> Letter {
        Letter::new(&self.plan, &self.seeds[0].1, self.seeds[0].0, body)
    }

    /// All four post their logs, and nobody votes. Gives two sound choices.
    fn deal(&self) -> [Vec<u8>; 2] {
        let founder = |(_, seed)| super::Founder::new(&self.plan, seed).unwrap();
        let mut founders: Vec<_> = self.seeds.iter().map(|(at, s)| (at, s)).map(founder).collect();
        let mut said = Vec::new();
        for _ in ["dealings", "acks", "logs"] {
            said = founders.iter_mut().flat_map(|founder| founder.speak(false)).collect();
            for letter in &said {
                self.folder().post(letter).unwrap();
                founders.iter_mut().for_each(|founder| _ = founder.hear(letter));
            }
        }
        [&said[..3], &said[1..]].map(|logs| {
            let mut tally = Tally::new(&self.plan);
            logs.iter().for_each(|log| tally.hear(log));
            tally.choose().unwrap()
        })
    }

    /// Shows `choice` and all the cheater's votes for it during one step, and then deletes them.
    fn show(&self, choice: &[u8], to: &mut Attendee) -> bool {
        let before = self.files();
        let id = ChoiceId::offer(&self.plan, &self.folder(), choice).unwrap();
        let genesis = Outcome::of(&self.plan, choice).map_or(Digest::ZERO, |o| o.genesis.hash());
        let votes = [Vote::Notarize(0, id), Vote::Finalize(0, id), Vote::Endorse(genesis)];
        for body in votes.map(Body::Vote).into_iter().chain([Body::Proposal(0, id)]) {
            self.folder().post(&self.cheaters(body)).unwrap();
        }
        let shown: Vec<_> = self.files().into_iter().filter(|f| !before.contains(f)).collect();
        let founded = to.step(Duration::ZERO, false).unwrap();
        shown.iter().for_each(|file| fs::remove_file(file).unwrap());
        founded
    }

    /// Steps until all have left, `tick_s` apart. Gives the genesis, which anybody can then check.
    fn finish(&self, mut attendees: Vec<Attendee>, tick_s: u64) -> Digest {
        let mut founded = Vec::new();
        for now in (0..50).map(|turn| Duration::from_secs(turn * tick_s)) {
            let done = attendees.extract_if(.., |attendee| attendee.step(now, true).unwrap());
            founded.extend(done.map(|attendee| attendee.finish().unwrap().0.genesis.hash()));
        }
        assert!(attendees.is_empty(), "stalled: {}", attendees[0].progress());
        let observed = observe(&self.plan, &self.shared()).unwrap().genesis.hash();
        assert!(founded.iter().all(|genesis| *genesis == observed));
        observed
    }
}

#[test]
fn a_leader_who_shows_each_founder_another_choice_costs_a_round() {
    let room = Room::new();
    let [first, second] = room.deal();
    let mut honest: Vec<_> = (1..4).map(|place| room.attendee(place)).collect();
    for (choice, to) in [first, second, b"unsound".to_vec()].iter().zip(&mut honest) {
        room.show(choice, to);
    }
    room.finish(honest, 1);
}

#[test]
fn a_founder_who_was_shown_nothing_ends_after_the_others_left_and_the_cheater_deleted_all() {
    let room = Room::new();
    let [choice, _] = room.deal();
    let mut chosen_few = vec![room.attendee(1), room.attendee(2)];
    for _ in 0..10 {
        chosen_few.retain_mut(|attendee| !room.show(&choice, attendee));
    }
    assert!(chosen_few.is_empty());
    // The last one's endorsement would replace the cheater's, so look before it comes.
    let genesis = observe(&room.plan, &room.shared()).unwrap().genesis.hash();
    assert_eq!(genesis, Outcome::of(&room.plan, &choice).unwrap().genesis.hash());
    assert_eq!(room.finish(vec![room.attendee(3)], 0), genesis);
}

#[test]
fn a_notarized_choice_outlives_the_loss_of_the_whole_folder() {
    let room = Room::new();
    let [choice, _] = room.deal();
    (1..3).for_each(|place| _ = room.show(&choice, &mut room.attendee(place)));
    room.attendee(3).step(Duration::ZERO, false).unwrap();
    room.files().iter().for_each(|file| fs::remove_file(file).unwrap());
    let genesis = room.finish((1..4).map(|place| room.attendee(place)).collect(), 1);
    assert_eq!(genesis, Outcome::of(&room.plan, &choice).unwrap().genesis.hash());
}

#[test]
fn a_leader_who_never_came_is_not_waited_for() {
    let room = Room::new();
    room.folder();
    room.finish((1..4).map(|place| room.attendee(place)).collect(), 0);
}

#[test]
fn a_letter_outlives_a_strangers_copy_that_was_there_first() {
    let room = Room::new();
    let letter = room.cheaters(Body::Log(vec![1]));
    let name = format!("letter-{}", Digest::of("letter file", &encode(&letter)[..]));
    let folder = room.folder();
    let copy = room.shared().join(room.plan.fingerprint().to_string()).join(name);
    fs::write(&copy, encode(&letter)).unwrap();
    folder.post(&letter).unwrap();
    fs::remove_file(copy).unwrap();
    assert_eq!(room.folder().new_letters(&room.plan).unwrap(), [letter]);
}

/// Bug 193. Only one of its names is read, and that is hardly ever the letter's own.
#[test]
fn a_letter_arrives_under_whatever_other_names_a_stranger_gives_it() {
    let room = Room::new();
    let letter = room.cheaters(Body::Log(vec![1]));
    room.folder().post(&letter).unwrap();
    let folder = room.shared().join(room.plan.fingerprint().to_string());
    let mut paths = fs::read_dir(&folder).unwrap().map(|entry| entry.unwrap().path());
    let own = paths.find(|path| path.to_string_lossy().contains("/letter-")).unwrap();
    (0..100).for_each(|n| fs::hard_link(&own, folder.join(format!("letter-{n}"))).unwrap());
    assert_eq!(room.folder().new_letters(&room.plan).unwrap(), [letter]);
    assert_eq!(room.folder().named("letter-").unwrap().count(), 1, "it is read for each name");
}

/// Bug 2801. An ack for each arrival would make 300 files.
#[test]
fn founders_who_come_one_by_one_write_few_acks_and_reveal_no_share() {
    let (plan, seeds) = agreement_tests::plan(24);
    let room = Room { dir: TempDir::new().unwrap(), plan, seeds };
    let (mut folder, mut present) = (room.folder(), Vec::new());
    for second in 0..26 {
        present.extend((second < 24).then(|| room.attendee(second)));
        for (came, attendee) in present.iter_mut().enumerate() {
            attendee.step(Duration::from_secs((second - came) as u64), false).unwrap();
        }
    }
    let letters = folder.new_letters(&room.plan).unwrap();
    let acks = letters.iter().filter(|it| matches!(it.body, Body::Acks(_))).count();
    assert!(acks <= 24 * 5, "{acks}");
    room.finish(present, 1);
    assert!(observe(&room.plan, &room.shared()).unwrap().revealed.is_empty());
}
