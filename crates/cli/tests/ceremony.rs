//! Founding by strangers, each in its own process. The test itself plays the cheater.

use lattice_node::{
    ceremony::{Body, Card, ChoiceId, Folder, Founder, Letter, Plan, Tally, Vote},
    keyfile,
};
use lattice_protocol::{
    BeaconShare, BeaconShares, Digest, Seed, ValidatorIndex, ValidatorKeys, ValidatorSet,
};
use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::{Child, Command, Output, Stdio},
};
use tempfile::TempDir;

struct Room {
    dir: TempDir,
    plan: Plan,
}

fn lattice(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_lattice"));
    command.current_dir(dir).args(line.split(' ')).env("LATTICE_PASSPHRASE", "correct horse");
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

fn printed(output: std::io::Result<Output>) -> String {
    let output = output.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().into()
}

fn refusal(output: std::io::Result<Output>) -> String {
    let output = output.unwrap();
    assert_eq!(output.status.code(), Some(1));
    String::from_utf8(output.stderr).unwrap()
}

impl Room {
    /// Founder 0 encrypts its key. One more card claims founder 1's voting key, and is left out.
    fn new(founders: usize) -> Self {
        let dir = TempDir::new().unwrap();
        let run = |line: &str| printed(lattice(dir.path(), line).output());
        let mut cards = String::from("rogue.card");
        for n in 0..founders {
            let encrypt = if n == 0 { " --encrypt" } else { "" };
            let card =
                run(&format!("keygen {n}/seed.key --validator h:{n} --api http://h{encrypt}"));
            fs::write(dir.path().join(format!("{n}.card")), card).unwrap();
            cards += &format!(" {n}.card");
        }
        let victim: Card =
            serde_json::from_slice(&fs::read(dir.path().join("1.card")).unwrap()).unwrap();
        let thief = Seed([7; 32]);
        let rogue = Card { identity: thief.identity().public(), ..victim }.signed(&thief);
        fs::write(dir.path().join("rogue.card"), serde_json::to_vec(&rogue).unwrap()).unwrap();
        let registrar = run("keygen registrar.key");
        let terms = format!("--registrar {registrar} --max-fuel 7000 --max-module-bytes 9000");
        let plan = run(&format!("ceremony plan --folder shared {terms} {cards}"));
        let plan = Plan::load(&dir.path().join("shared"), plan.parse().unwrap()).unwrap();
        assert_eq!((plan.cards().len(), plan.index_of(&rogue.identity)), (founders, None));
        assert_eq!((plan.params().caps.fuel, plan.params().module_bytes), (7000, 9000));
        Self { dir, plan }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn ceremony(&self, step: &str, more: &str) -> Command {
        let plan = self.plan.fingerprint();
        lattice(self.dir.path(), &format!("ceremony {step} --folder shared --plan {plan}{more}"))
    }

    fn attend(&self, n: usize, wait_s: u64, timeout_s: u64) -> Child {
        let more = format!(" --key {n}/seed.key --wait-s {wait_s} --timeout-s {timeout_s}");
        self.ceremony("attend", &more).spawn().unwrap()
    }

    fn seed(&self, n: usize) -> Seed {
        keyfile::read(&self.path(&format!("{n}/seed.key")), Some("correct horse")).unwrap()
    }

    fn keys(&self, n: usize) -> ValidatorKeys {
        keyfile::read(&self.path(&format!("{n}/validator.key")), Some("correct horse")).unwrap()
    }

    fn folder(&self) -> Folder {
        Folder::open(&self.path("shared"), &self.plan).unwrap()
    }

    fn file(&self, name: &str) -> PathBuf {
        self.path(&format!("shared/{}/{name}", self.plan.fingerprint()))
    }

    fn public_bytes(&self) -> Vec<u8> {
        let files = fs::read_dir(self.file("")).unwrap().map(|entry| entry.unwrap().path());
        files.filter(|path| path.is_file()).flat_map(|path| fs::read(path).unwrap()).collect()
    }

    /// Has the first leader propose `choice`, which founders look for only then. Gives its only file,
    /// beside which lies a directory of the same name. It must be the folder's first choice.
    fn propose(&self, choice: &[u8]) -> PathBuf {
        let id = ChoiceId::offer(&self.plan, &self.folder(), choice).unwrap();
        // The plan draws the leader, and the others' proposals count for nothing.
        for seed in (0..self.plan.cards().len()).map(|n| self.seed(n)) {
            let author = self.plan.index_of(&seed.identity().public()).unwrap();
            let proposal = Letter::new(&self.plan, &seed, author, Body::Proposal(0, id));
            self.folder().post(&proposal).unwrap();
        }
        let mut files = fs::read_dir(self.file("")).unwrap().map(|entry| entry.unwrap().path());
        let offered = files.find(|path| path.to_string_lossy().contains("/choice-")).unwrap();
        let file = offered.with_extension("x");
        fs::rename(offered, &file).unwrap();
        fs::create_dir(file.with_extension("directory")).unwrap();
        file
    }

    /// How many founders have voted for the first leader's proposal.
    fn first_votes(&self) -> usize {
        let letters = self.folder().new_letters(&self.plan).unwrap();
        let is_for = |letter: &&Letter| matches!(letter.body(), Body::Vote(Vote::Notarize(0, _)));
        letters.iter().filter(is_for).count()
    }
}

/// Deals false shares to half, publishes a false log, squats, speaks in others' names, and has an
/// unsound choice proposed to all.
fn cheat(room: &Room, seed: &Seed) -> ValidatorIndex {
    let (plan, folder) = (&room.plan, room.folder());
    let me = plan.index_of(&seed.identity().public()).unwrap();
    let say = |author, body| folder.post(&Letter::new(plan, seed, author, body)).unwrap();
    let honest = Founder::new(plan, seed).unwrap().speak(false).remove(0);
    let Body::Dealing { commitment, possession, mut shares } = honest.body().clone() else {
        panic!()
    };
    let mut bent = commitment.clone();
    // Two coefficients swapped: every share decrypts, and none fits.
    bent[1..193].rotate_left(96);
    let proof = possession.clone();
    say(me, Body::Dealing { commitment: bent, possession: proof, shares: shares.clone() });
    shares[..4].reverse();
    say(me, Body::Dealing { commitment, possession, shares });
    say(me, Body::Acks(plan.thresholds().indices().map(|to| (to, vec![1; 64])).collect()));
    say(me, Body::Log(vec![0; 900]));
    for author in 0..9 {
        say(author, Body::Vote(Vote::Endorse(Digest([9; 32]))));
        say(author, Body::Log(Vec::new()));
    }
    room.propose(b"rubbish");
    assert!(Command::new("mkfifo").arg(room.file("letter-pipe")).status().unwrap().success());
    me
}

#[test]
fn five_of_seven_found_a_network_despite_an_absentee_and_a_cheater() {
    let room = Room::new(7);
    let cheater = cheat(&room, &room.seed(5));
    let running: Vec<_> = (0..5).map(|n| room.attend(n, 1, 120)).collect();
    let mut hashes: Vec<_> = running.into_iter().map(|c| printed(c.wait_with_output())).collect();
    // The absentee comes when all is over, and still gets its share.
    hashes.push(printed(room.attend(6, 1, 120).wait_with_output()));
    assert_eq!(room.first_votes(), 0, "a founder voted for rubbish");

    let observed = printed(room.ceremony("verify", "").output());
    let validator_set = ValidatorSet::from_json(observed.as_bytes()).unwrap();
    validator_set.genesis().check_possession().unwrap();
    assert!(hashes.iter().all(|hash| *hash == validator_set.hash().to_string()), "{hashes:?}");
    assert_eq!(fs::read_to_string(room.path("6/genesis.json")).unwrap().trim(), observed);
    let outcome = lattice_node::ceremony::observe(&room.plan, &room.path("shared")).unwrap();
    let index = |n| validator_set.index_of(&room.seed(n).identity().public()).unwrap();
    assert!(!outcome.dealers.contains(&cheater));
    assert_eq!(outcome.revealed, [cheater.min(index(6)), cheater.max(index(6))]);

    let beacon = |founders: &[usize]| {
        let mut shares = BeaconShares::new(1);
        for keys in founders.iter().map(|&n| room.keys(n)) {
            let signer = validator_set.index_of(&keys.seed.identity().public()).unwrap();
            shares.add(signer, &BeaconShare::new(&validator_set, &keys, 1).unwrap());
        }
        shares.recover(&validator_set).ok()
    };
    assert_eq!(beacon(&[0, 1, 2, 3, 4]).unwrap(), beacon(&[1, 2, 3, 4, 6]).unwrap());
    assert_eq!(beacon(&[1, 2, 3, 4]), None);

    let public = room.public_bytes();
    for keys in (0..5).map(|n| room.keys(n)) {
        assert!(!public.windows(32).any(|bytes| bytes == keys.share.0 || bytes == keys.seed.0));
    }
    let encrypted = keyfile::read::<ValidatorKeys>(&room.path("0/validator.key"), None);
    assert!(matches!(encrypted, Err(keyfile::Error::Locked(_))));
}

#[test]
fn without_a_quorum_nothing_is_founded_and_a_later_try_carries_on() {
    let room = Room::new(4);
    for early in [room.attend(1, 0, 1), room.attend(2, 0, 1)] {
        assert!(refusal(early.wait_with_output()).contains("no genesis"));
    }
    assert!(refusal(room.ceremony("verify", "").output()).contains("no genesis"));
    // The folder loses every letter. The notebooks have them.
    for file in fs::read_dir(room.file("")).unwrap().map(|entry| entry.unwrap().path()) {
        if !file.ends_with("plan.json") {
            fs::remove_file(file).unwrap();
        }
    }
    let running: Vec<_> = (0..4).map(|n| room.attend(n, 120, 120)).collect();
    let hashes: Vec<_> = running.into_iter().map(|c| printed(c.wait_with_output())).collect();
    assert!(hashes.iter().all(|hash| *hash == hashes[0]));
    let outcome = lattice_node::ceremony::observe(&room.plan, &room.path("shared")).unwrap();
    assert!(outcome.revealed.is_empty());
}

/// Posts the logs of four founders, and gives two sound choices of them.
fn two_choices(room: &Room) -> [Vec<u8>; 2] {
    let seeds: Vec<_> = (0..4).map(|n| room.seed(n)).collect();
    let mut founders: Vec<_> = seeds.iter().map(|s| Founder::new(&room.plan, s).unwrap()).collect();
    let mut said = Vec::new();
    for _ in ["dealings", "acks", "logs"] {
        said = founders.iter_mut().flat_map(|founder| founder.speak(false)).collect();
        for letter in &said {
            room.folder().post(letter).unwrap();
            founders.iter_mut().for_each(|founder| _ = founder.hear(letter));
        }
    }
    [&said[..3], &said[1..]].map(|logs| {
        let mut tally = Tally::new(&room.plan);
        logs.iter().for_each(|log| tally.hear(log));
        tally.choose().unwrap()
    })
}

/// The test has every key, so it can break the voting, and finalize two choices.
#[test]
fn a_folder_that_swaps_the_choice_cannot_make_a_second_genesis() {
    let room = Room::new(4);
    let offer = |choice: Vec<u8>| ChoiceId::offer(&room.plan, &room.folder(), &choice).unwrap();
    let [first, second] = two_choices(&room).map(offer);
    let show = |choice| {
        let mut shown = Vec::new();
        for seed in (0..4).map(|n| room.seed(n)) {
            let author = room.plan.index_of(&seed.identity().public()).unwrap();
            let vote = Body::Vote(Vote::Finalize(0, choice));
            shown.push(Letter::new(&room.plan, &seed, author, vote));
        }
        // Only the endorsements stay.
        let before = room.folder().new_letters(&room.plan).unwrap();
        let endorses = |letter: &Letter| matches!(letter.body(), Body::Vote(Vote::Endorse(_)));
        shown.extend(before.into_iter().filter(endorses));
        let files = fs::read_dir(room.file("")).unwrap().map(|entry| entry.unwrap().path());
        let is_letter = |path: &PathBuf| path.to_string_lossy().contains("/letter-");
        files.filter(is_letter).for_each(|path| fs::remove_file(path).unwrap());
        shown.iter().for_each(|letter| room.folder().post(letter).unwrap());
    };
    let attend = |n| room.attend(n, 0, 0).wait_with_output();
    show(first);
    refusal(attend(0));
    refusal(attend(1));
    show(second);
    refusal(attend(2));
    refusal(attend(3));
    // Two have endorsed each. None changes its mind, whichever choice it is shown next.
    for choice in [second, first] {
        for n in 0..4 {
            show(choice);
            assert!(refusal(attend(n)).contains("2 endorsements"));
        }
    }
}

/// Bug 87. Two founders find the proposed choice whole, and the other two find only another.
#[test]
fn a_stranger_who_writes_a_choice_slowly_does_not_split_the_founders() {
    let room = Room::new(4);
    let [first, second] = two_choices(&room);
    let (file, cut) = (room.propose(&first), &first[..first.len() - 1]);
    ChoiceId::offer(&room.plan, &room.folder(), &second).unwrap();
    for (written, founders, votes) in [(cut, [0, 1], 0), (&first, [2, 3], 2)] {
        fs::write(&file, written).unwrap();
        founders.into_iter().for_each(|n| _ = refusal(room.attend(n, 0, 0).wait_with_output()));
        assert_eq!(room.first_votes(), votes);
    }
    fs::write(&file, cut).unwrap();
    let running: Vec<_> = (0..4).map(|n| room.attend(n, 0, 120)).collect();
    let hashes: Vec<_> = running.into_iter().map(|c| printed(c.wait_with_output())).collect();
    assert!(hashes.iter().all(|hash| *hash == hashes[0]));
}

#[test]
fn wrong_keys_and_altered_plans_are_refused() {
    let room = Room::new(4);
    let attend = |key: &str| room.ceremony("attend", &format!(" --key {key} --timeout-s 5"));
    assert!(refusal(attend("registrar.key").output()).contains("not in the plan"));
    let wrong = attend("0/seed.key").env("LATTICE_PASSPHRASE", "guess").output();
    assert!(refusal(wrong).contains("passphrase does not open"));
    fs::set_permissions(room.path("1/seed.key"), fs::Permissions::from_mode(0o640)).unwrap();
    assert!(refusal(attend("1/seed.key").output()).contains("chmod 600"));
    assert!(refusal(lattice(room.dir.path(), "keygen 2/seed.key").output()).contains("never"));

    let plan = fs::read_to_string(room.file("plan.json")).unwrap();
    let thief = Seed([7; 32]).identity().public().to_string();
    fs::write(room.file("plan.json"), plan.replace(&room.plan.registrar().to_string(), &thief))
        .unwrap();
    assert!(refusal(attend("2/seed.key").output()).contains("no plan with the fingerprint"));
}

#[test]
fn a_letter_arrives_although_a_stranger_has_taken_its_name() {
    let room = Room::new(4);
    let seed = room.seed(0);
    let me = room.plan.index_of(&seed.identity().public()).unwrap();
    let letter = Letter::new(&room.plan, &seed, me, Body::Log(vec![1]));
    let name = Digest::of("letter file", &lattice_protocol::encode(&letter)[..]);
    fs::write(room.file(&format!("letter-{name}")), b"").unwrap();
    room.folder().post(&letter).unwrap();
    assert_eq!(room.folder().new_letters(&room.plan).unwrap(), [letter]);
}

#[test]
fn a_file_of_holes_is_not_read() {
    let room = Room::new(4);
    fs::File::create(room.file("choice-0.holes")).unwrap().set_len(160 << 20).unwrap();
    fs::write(room.file("choice-0.real"), b"real").unwrap();
    let read = room.folder().named("choice-0").unwrap().map(|(_, bytes)| bytes.len());
    assert_eq!(Vec::from_iter(read), [4]);
}

/// Bug 189.
#[test]
fn attending_again_keeps_the_addresses_of_validators_that_have_moved() {
    let room = Room::new(4);
    let running: Vec<_> = (0..4).map(|n| room.attend(n, 120, 120)).collect();
    let hashes: Vec<_> = running.into_iter().map(|c| printed(c.wait_with_output())).collect();
    let path = room.path("1/genesis.json");
    let first = fs::read_to_string(&path).unwrap();
    let moved = first.replace("\"h:2\"", "\"elsewhere:2\"");
    assert_ne!(moved, first);
    // A file that is not this network's genesis is replaced.
    for (before, after) in [(&*moved, &moved), ("{", &first)] {
        fs::write(&path, before).unwrap();
        assert_eq!(printed(room.attend(1, 120, 120).wait_with_output()), hashes[1]);
        assert!(fs::read_to_string(&path).unwrap() == *after, "it left the wrong file");
    }
}

/// Bug 194. Founders are different users, who must all add letters, and remove only their own.
#[test]
fn the_guide_makes_a_folder_that_founders_can_share() {
    let room = Room::new(4);
    fs::remove_dir_all(room.path("shared")).unwrap();
    let guide = include_str!("../../../docs/founding.md");
    let before = guide.split("lattice ceremony plan").next().unwrap();
    for line in before.lines().filter(|line| line.starts_with("       mkdir ")) {
        printed(Command::new("sh").args(["-c", line]).current_dir(room.dir.path()).output());
    }
    let run = |line: &str| printed(lattice(room.dir.path(), line).output());
    let terms = format!("--registrar {} 0.card 1.card 2.card 3.card", run("keygen other.key"));
    let plan = run(&format!("ceremony plan --folder shared {terms}"));
    let mode = fs::metadata(room.path("shared").join(plan)).unwrap().permissions().mode();
    assert_eq!(mode & 0o1777, 0o1777);
}

/// Bug 244.
#[test]
fn no_founder_is_left_out_for_the_way_its_card_was_saved() {
    let room = Room::new(5);
    let line = format!("ceremony plan --folder shared --registrar 0x{}", room.plan.registrar());
    let plan =
        || lattice(room.dir.path(), &format!("{line} 0.card 1.card 2.card 3.card 4.card")).output();
    let card = fs::read_to_string(room.path("4.card")).unwrap();
    fs::write(room.path("4.card"), format!("\u{feff}{card}")).unwrap();
    let planned = Plan::load(&room.path("shared"), printed(plan()).parse().unwrap()).unwrap();
    assert_eq!(planned.cards(), room.plan.cards());
    for damaged in ["", &card[..100], &card.replace("h:4", "h:5")] {
        fs::write(room.path("4.card"), damaged).unwrap();
        assert!(refusal(plan()).contains("cannot use the card 4.card"));
    }
    fs::remove_file(room.path("4.card")).unwrap();
    assert!(refusal(plan()).contains("cannot use the card 4.card"));
}

#[test]
fn the_options_that_a_plan_shows_make_the_same_plan() {
    let room = Room::new(4);
    let shown = printed(room.ceremony("show", "").output());
    let options = shown.lines().filter(|line| line.starts_with("--"));
    let mut again =
        lattice(room.dir.path(), "ceremony plan --folder shared 0.card 1.card 2.card 3.card");
    let again = printed(again.args(options.flat_map(str::split_whitespace)).output());
    let again = Plan::load(&room.path("shared"), again.parse().unwrap()).unwrap();
    assert!(again.params() == room.plan.params() && shown.contains("--pace-ms"), "{shown}");
    assert!(shown.contains("--cores") && !shown.contains("machines."), "{shown}");
}
