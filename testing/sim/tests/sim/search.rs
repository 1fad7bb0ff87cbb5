//! The search's own machinery. `.ci/run` runs the search itself, and replays `strategies/`.

use lattice_adversary::reflect::{Edge, Edits, Heard, Keys, Kind};
use lattice_consensus::wire::{self, About, ConsensusMessage, EngineMessage};
use lattice_net::Lane;
use lattice_protocol::decode;
use lattice_sim::{
    PROMISED_WAIT_MS, Setup,
    search::{Action, Bounds, Judge, Peers, Rule, Strategy, Who, explore, shrink},
    simulate,
};
use lattice_validator::wire::Message;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use std::{fs, path::Path, sync::Arc};

const SMALL: &str = "seed = 1\nvalidators = 4\nduration_s = 4\n\
    honest = { count = 1, interval_ms = 1000, bundle_bytes = 100, cost_ms = 1 }\n";

fn strategy(rules: &str) -> Strategy {
    Strategy::parse(&format!("{SMALL}rules = [{rules}]")).unwrap()
}

fn decodes(lane: Lane, bytes: &[u8]) -> bool {
    match lane {
        Lane::Engine => EngineMessage::decode(bytes).is_some(),
        Lane::Log => ConsensusMessage::decode(bytes).is_some(),
        Lane::Duty | Lane::Bulk => decode::<Message>(bytes).is_ok(),
    }
}

#[test]
fn every_kind_can_be_invented_and_each_of_its_numbers_set_to_an_edge() {
    let (heard, rng) = (Heard::default(), &mut ChaCha8Rng::seed_from_u64(0));
    for kind in Kind::all() {
        for holding in kind.variants.iter().copied().map(Some).chain([None]) {
            for edge in Edge::ALL {
                let mut field = kind.invent(holding, &heard);
                field.edit(kind, &Edits::from([("*".into(), edge)]), &heard, rng);
                let bytes = field.encode();
                let lane = kind.lane(&bytes);
                // A header whose lines are both zero is an old one, which has another encoding.
                let [own, plain] = [holding, None].map(|it| kind.invent(it, &heard).encode());
                if holding == Some("Lined") && own != plain && matches!(edge, Edge::Zero) {
                    assert!(!decodes(lane, &bytes), "{}", kind.name);
                    continue;
                }
                assert!(decodes(lane, &bytes), "{} {holding:?} {edge:?}", kind.name);
                assert_eq!(Kind::of(lane, &bytes).unwrap().name, kind.name);
            }
        }
    }
}

#[test]
fn real_messages_are_read_exactly_and_edited_ones_are_signed_again() {
    let run = simulate(&Setup::new(1, 4), async |world| {
        let sent = Arc::new(Mutex::new(Vec::new()));
        let tapped = sent.clone();
        world.net().tap(move |from, lane, bytes| tapped.lock().push((from, lane, bytes.clone())));
        world.finalize_one(0).await;
        let set = world.validator_set();
        let (heard, rng) = (Heard::default(), &mut ChaCha8Rng::seed_from_u64(0));
        let (mut backings, mut votes) = (0, 0);
        for (from, lane, bytes) in sent.lock().iter() {
            let keys = Keys::new(set.clone(), world.machines[*from as usize].keys.clone(), *from);
            let kind = Kind::of(*lane, bytes).unwrap();
            let mut field = kind.read(bytes).unwrap();
            assert_eq!(field.encode(), bytes);
            let edits = [("cost_ms".into(), Edge::Most), ("view".into(), Edge::OneMore)].into();
            field.edit(kind, &edits, &heard, rng);
            let unsigned = field.encode();
            keys.sign(&mut field);
            if kind.name == "validator.Backing" {
                let Ok(Message::Backing(backing)) = decode(&field.encode()) else { panic!() };
                assert!(backing.body.cost_ms == u32::MAX && backing.check(set).is_ok());
                backings += 1;
            } else if kind.name == "engine.Vote" {
                let [old, new] =
                    [bytes, &field.encode()].map(|it| match EngineMessage::decode(it) {
                        Some(EngineMessage::Vote { vote, .. }) => vote,
                        _ => panic!(),
                    });
                assert_eq!(About::read(&new).unwrap().view, About::read(&old).unwrap().view + 1);
                assert!(wire::vote(&new).is_some() && field.encode() != unsigned);
                votes += 1;
            }
        }
        assert!(backings > 0 && votes > 0);
    });
    run.unwrap();
}

#[test]
fn a_stall_scores_high_and_shrinks_to_the_rule_that_causes_it() {
    let cause = r#"{ action = "drop", kind = "validator.Backing", by = "everybody" }"#;
    let idle = r#"{ action = "send", kind = "validator.Lookup", set = { "*" = "random" } }"#;
    let judge = Judge::new(10_000, u64::MAX);
    assert!(judge.score(&strategy(idle)).ratio() < 2.0);
    let (shrunk, score) = shrink(&judge, strategy(&format!("{idle}, {cause}")), 2);
    assert!(score.reaches(10_000) && score.ratio() > 2.0, "{score}");
    assert_eq!(shrunk, strategy(cause));
    assert_eq!(Strategy::parse(&shrunk.to_string()).unwrap(), shrunk);
}

#[test]
#[ignore = "slow"]
fn a_search_is_the_same_on_any_number_of_cores() {
    let bounds =
        Bounds { seed: 3, runs: 104, until: None, sizes: vec![4], duration_s: 1, limit_ms: 60_000 };
    let search = |jobs| {
        let trials = explore(&Judge::new(2000, 2000), &bounds, jobs, |_| {}, |_| false);
        Vec::from_iter(trials.into_iter().map(|trial| (trial.strategy, trial.score.to_string())))
    };
    let trials = search(2);
    assert_eq!(trials.len(), bounds.runs);
    assert_eq!(trials, search(5));
}

/// The kinds that some step's plain way needs. Every other kind is a hint.
const NEEDED: &str = "Vote Certificate Resolver Hello Shown Entries Piece WantBlock WantFinals \
    Finals WantSnapshot Snapshot ChunkDelivery AskAvailabilityVote AvailabilityVote Backing Share \
    Assignments Approvals Calls Want Chunk Lookup Found AskPages Pages \
    WantTime Time Intent Intents Attest AskUnrecorded Unrecorded";

#[test]
fn no_block_waits_a_minute_with_every_hint_dropped_and_every_liars_hint_false() {
    let strategy = Strategy::parse(include_str!("../../strategies/no-hints.toml")).unwrap();
    let is_needed = |kind: &str| NEEDED.split(' ').any(|name| kind.ends_with(&format!(".{name}")));
    for hint in Kind::all().iter().map(|kind| &kind.name).filter(|kind| !is_needed(kind)) {
        let has = |action, by| {
            let is_it = |it: &Rule| (it.action, it.by, it.peers) == (action, by, Peers::All);
            strategy.rules.iter().any(|rule| rule.kind == *hint && is_it(rule))
        };
        assert!(has(Action::Drop, Who::Everybody), "{hint} is neither needed nor dropped");
        assert!(has(Action::Send, Who::Liars), "{hint} is not falsified");
    }
    // `.ci/run` plays it at its full size.
    let strategy = Strategy { validators: 13, duration_s: 20, ..strategy };
    let score = Judge::new(PROMISED_WAIT_MS, u64::MAX).score(&strategy);
    assert!(!score.reaches(PROMISED_WAIT_MS), "{score}");
}

#[test]
fn saved_strategies_name_only_kinds_and_fields_that_exist() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("strategies");
    for file in fs::read_dir(folder).unwrap().map(|file| file.unwrap().path()) {
        Strategy::parse(&fs::read_to_string(&file).unwrap())
            .unwrap_or_else(|error| panic!("{file:?}: {error}"));
    }
    let misspelt =
        r#"rules = [{ action = "change", kind = "engine.Vote", set = { vue = "most" } }]"#;
    assert!(Strategy::parse(&format!("{SMALL}{misspelt}")).is_err());
}
