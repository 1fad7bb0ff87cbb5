//! The audit passes a sound run, and each of its checks fails when its promise is broken.

mod history;

use history::{Log, SCENARIO};
use lattice_consensus::wire::{About, ConsensusMessage, Kind};
use lattice_drill::{
    HostRecord, Report,
    audit::{Evidence, Witness},
    record::{DisputeFacts, Fetch, Flaw, Rebuild},
    report,
};
use lattice_protocol::{Digest, RulingKind, Verdict};
use lattice_validator::wire::Message;
use std::sync::LazyLock;

static SOUND: LazyLock<HostRecord> = LazyLock::new(history::record);

fn report_after(change: impl FnOnce(&mut HostRecord)) -> Report {
    let mut record = SOUND.clone();
    change(&mut record);
    Report::new(&Evidence::new(&[record]).unwrap())
}

#[track_caller]
fn caught(words: &str, change: impl FnOnce(&mut HostRecord)) {
    let Report { passed, violations, .. } = report_after(change);
    assert!(!passed && violations.iter().any(|v| v.contains(words)), "{violations:#?}");
}

fn with(record: &mut HostRecord, more: &str) {
    record.scenario = format!("{SCENARIO}{more}").parse().unwrap();
}

#[test]
fn a_sound_run_passes_and_is_scored() {
    let records = [serde_json::from_str(&serde_json::to_string(&*SOUND).unwrap()).unwrap()];
    let evidence = Evidence::new(&records).unwrap();
    let report = Report::new(&evidence);
    assert!(report.passed && report.unchecked.is_empty(), "{report}");
    // A backing is no vote.
    assert_eq!(
        records[0].log.blocks[2].dispute.as_ref().map(|d| (d.valid, d.invalid)),
        Some((0, 7))
    );
    let json = serde_json::to_value(&report).unwrap();
    let figures = [
        ("/blocks/due", 2.0),
        ("/blocks/final", 2.0),
        ("/blocks/invalid_included", 1.0),
        ("/blocks/invalid_final", 0.0),
        ("/blocks/rebuilt", 3.0),
        ("/wait_s/p50", 2.0),
        ("/wait_s/p99", 3.0),
        ("/wait_s/worst_chain_p99", 3.0),
        ("/disputes/opened", 2.0),
        ("/disputes/valid", 1.0),
        ("/disputes/invalid", 1.0),
        ("/disputes/invalid_max_s", 0.5),
        ("/punished/malicious", 3.0),
        ("/punished/honest", 0.0),
    ];
    for (field, expected) in figures {
        assert_eq!(json.pointer(field).and_then(|v| v.as_f64()), Some(expected), "{field}");
    }
    assert_eq!(report::page(&report, &evidence).matches("<circle").count(), 2);
}

#[test]
fn finality_must_be_earned() {
    caught("producer's signature", |r| r.log.blocks[0].signed = false);
    caught("two backers", |r| r.log.blocks[0].backers = vec![4, 4]);
    caught("a saved certificate", |r| r.log.blocks[0].holders = 6);
    caught("enough approvals", |r| r.log.blocks[0].approvals.truncate(3));
    caught("continuing", |r| r.log.blocks[1].continues = false);
    caught("an end to its dispute", |r| r.log.blocks[0].dispute = Some(DisputeFacts::default()));
    caught("an end to its dispute", |r| r.log.blocks[1].dispute.as_mut().unwrap().valid = 6);
}

#[test]
fn verdicts_must_be_right() {
    caught("is invalid, and final", |r| r.sent[0].flaw = Some(Flaw::WrongHead));
    caught("is invalid, and final", |r| r.rebuilds[0].valid = Some(false));
    caught("was upheld", |r| r.sent[1].flaw = Some(Flaw::BadEncoding));
    caught("is valid, and was thrown out", |r| {
        (r.sent[2].flaw, r.rebuilds[2].valid) = (None, Some(true));
    });
    caught("too few votes", |r| r.log.blocks[2].dispute.as_mut().unwrap().invalid = 6);
    caught("parent was not dropped", |r| r.log.blocks[2].end = Some((RulingKind::Orphaned, 0)));
    caught("no producer made it", |r| drop(r.sent.pop()));
}

#[test]
fn saved_blocks_must_come_back() {
    caught("rebuilt with other bytes", |r| r.rebuilds[0].bundle = Ok(Digest::ZERO));
    caught("could not be rebuilt", |r| r.rebuilds[2].bundle = Err("unavailable".into()));
    caught("was not rebuilt", |r| r.rebuilds.clear());
    caught("could not be run again", |r| r.rebuilds[0].valid = None);
    let wrong = Fetch { took_ms: Some(1), bundle: Some(Digest::ZERO) };
    caught("reached a client with other bytes", |r| r.sent[0].fetch = Some(wrong));
    caught("never reached the client", |r| {
        (r.settings.retention_ms, r.sent[0].fetch) =
            (1 << 30, Some(Fetch { took_ms: None, bundle: None }));
    });
}

#[test]
fn a_block_may_be_gone_only_after_its_retention() {
    let gone = |r: &mut HostRecord, gone_ms| {
        r.log.blocks[0].end = Some((RulingKind::Final, 2000));
        r.rebuilds[0] =
            Rebuild { id: r.sent[0].id, bundle: Err("no".into()), valid: None, gone_ms };
    };
    assert!(report_after(|r| gone(r, Some(62_001))).passed);
    caught("could not be rebuilt", |r| gone(r, Some(62_000)));
    caught("could not be rebuilt", |r| gone(r, None));
    // A pending block never expires.
    caught("could not be rebuilt", |r| {
        gone(r, Some(1 << 40));
        r.log.blocks[0].end = None;
    });
    // One that was never included counts from when it was saved, at 12.1 s.
    let left_out = |r: &mut HostRecord, gone_ms| {
        r.log.blocks.pop();
        (r.rebuilds[2].bundle, r.rebuilds[2].gone_ms) = (Err("no".into()), Some(gone_ms));
    };
    assert!(report_after(|r| left_out(r, 72_101)).passed);
    caught("could not be rebuilt", |r| left_out(r, 72_100));
}

#[test]
fn validators_must_agree() {
    caught("not the log's", |r| r.views[0].headers[0].1 = Digest::ZERO);
    caught("not the log's", |r| r.views[0].headers.push((1000, Digest::ZERO)));
    caught("stayed at height 1", |r| r.views[0].headers.truncate(1));
    caught("final, which the log does not", |r| r.views[0].finals.push(r.sent[2].id));
    caught("disabled, which the log does not", |r| r.log.disabled.clear());
    caught("was proven final", |r| r.log.blocks[0].end = Some((RulingKind::Orphaned, 0)));
    // A quick proof comes before the ruling, which must still follow.
    caught("was proven final", |r| (r.sent[0].is_quick, r.log.blocks[0].end) = (true, None));
    caught("a defect", |r| r.log.defects.push("a defect".into()));
}

#[test]
fn hosts_must_agree_and_all_report() {
    caught("0 records of host 1", |r| r.settings.hosts = 2);
    let mut records = [SOUND.clone(), HostRecord { place: 1, ..SOUND.clone() }];
    records[0].settings.hosts = 2;
    assert_eq!(Evidence::new(&records).unwrap().violations(), [""; 0]);
    (records[1].started_ms, records[1].log.digests[1]) = (1, Digest::ZERO);
    let violations = Evidence::new(&records).unwrap().violations().concat();
    assert!(violations.contains("played another run") && violations.contains("another log"));
}

#[test]
fn honest_validators_must_come_to_no_harm() {
    caught("was disabled", |r| r.log.disabled.push(r.views[0].validator));
    caught("lost no dispute", |r| _ = r.log.losers.pop_first());
    caught("signed both", |r| {
        r.testimony.contradictions.push((r.views[0].validator, "both".into()))
    });
    caught("it panicked", |r| r.mishaps.push("it panicked".into()));
    let liar =
        |r: &mut HostRecord| r.testimony.contradictions.push((r.log.disabled[0], "both".into()));
    assert!(report_after(liar).passed);
}

#[test]
fn waiting_is_bounded_only_while_there_is_a_quorum() {
    let stuck = |r: &mut HostRecord| (r.log.blocks[2].end, r.sent[1].final_ms) = (None, None);
    caught("still open", stuck);
    caught("waited 96 s", stuck);
    caught("never ended", |r| (r.log.blocks[2].end, r.log.blocks[2].dispute) = (None, None));
    caught("waited 60 s", |r| r.sent[1].final_ms = Some(66_000));
    let excused = report_after(|r| {
        stuck(r);
        with(r, "[[faults]]\nat_s = 5\naction = 'kill'\ncount = 1");
    });
    assert!(excused.passed && excused.unchecked.len() == 2, "{excused}");
    assert_eq!((excused.blocks.r#final, excused.disputes.unfinished), (1, 1));
    assert_eq!(serde_json::to_value(&excused).unwrap()["wait_s"]["p99"], report::FOR_EVER_S);
}

#[test]
fn expectations_are_held() {
    caught("p99_s = 2.9", |r| with(r, "[expect]\np99_s = 2.9"));
    assert!(report_after(|r| with(r, "[expect]\np99_s = 3\nmax_lag_s = 3")).passed);
    let idle = report_after(|r| with(r, "from_s = 7\n[expect]\np99_s = 0\nrecover_within_s = 0"));
    assert_eq!(idle.unchecked.len(), 2, "{idle}");
    // The percentiles begin with the attack, but the longest wait is of any block.
    let early = |r: &mut HostRecord| {
        with(r, "from_s = 5\n[expect]\np99_s = 3\nmax_lag_s = 8");
        r.sent[0].final_ms = Some(8500);
    };
    assert_eq!(report_after(early).violations, ["expected max_lag_s = 8, measured 8.50"]);
}

#[test]
fn a_class_is_held_to_its_own_limit() {
    let limit = |p99_s| {
        move |r: &mut HostRecord| {
            let chains = &mut r.scenario.chains[0];
            (chains.class, chains.p99_s) = (Some("fast".into()), Some(p99_s));
        }
    };
    caught("p99_s = 2.9 of class fast, measured 3.00", limit(2.9));
    assert!(report_after(limit(3.0)).passed);
}

#[test]
fn a_gap_between_relay_blocks_counts_although_it_outlasts_the_load_or_never_ends() {
    let longest = |times_ms: &[u64]| {
        let report = report_after(|r| {
            r.ended_ms = 30_000;
            r.log.sizes = times_ms.iter().map(|ms| (r.started_ms + ms, 0)).collect();
        });
        report.relay_gap_s.max.0
    };
    assert_eq!(longest(&[0, 4000, 8000, 11_000, 16_000, 29_000]), 5.0);
    assert_eq!(longest(&[0, 1000, 2000]), 28.0);
}

#[test]
fn in_an_overload_the_minute_counts_from_acceptance_and_no_chain_may_starve() {
    let overload = |overloaded, accepted_ms, final_ms| {
        move |r: &mut HostRecord| {
            r.scenario.overloaded = overloaded;
            (r.sent[1].accepted_ms, r.sent[1].final_ms) = (accepted_ms, final_ms);
        }
    };
    caught("waited 74 s", overload(false, Some(30_000), Some(80_000)));
    assert!(report_after(overload(true, Some(30_000), Some(80_000))).passed);
    caught("waited 60 s", overload(true, Some(20_000), Some(80_000)));
    caught("waited 96 s", overload(false, None, None));
    assert!(report_after(overload(true, None, None)).passed);
    caught("waited 72 s", overload(true, Some(30_000), None));
    caught("toy-1 got 0 blocks, and the mean is 1.0", |r| {
        r.scenario.overloaded = true;
        r.scenario.chains[0].count = 2;
    });
    // The second block is accepted at 6.05 s and final at 9 s.
    assert!(report_after(|r| with(r, "[expect]\naccepted_max_s = 3")).passed);
    caught("accepted_max_s", |r| with(r, "[expect]\naccepted_max_s = 2.9"));
}

#[test]
fn a_drill_that_fell_short_does_not_blame_the_network_for_waits() {
    let starve = |r: &mut HostRecord| _ = r.shortfall.handicaps.insert("no files".into());
    let prompt = report_after(starve);
    assert!(prompt.passed && prompt.unchecked == ["exact waits: no files"], "{prompt}");
    let late = report_after(|r| {
        starve(r);
        r.sent[1].final_ms = None;
    });
    assert!(!late.passed && late.violations.is_empty() && late.unplayed == ["no files"], "{late}");
    assert!(late.to_string().contains("waited 96 s") && late.to_string().ends_with("NOT PLAYED"));
    assert!(!report_after(|r| _ = r.shortfall.unplayed.insert("no flood".into())).passed);
    caught("other bytes", |r| {
        starve(r);
        r.rebuilds[0].bundle = Ok(Digest::ZERO);
    });
}

#[test]
fn recovery_counts_from_when_a_quorum_is_back_to_stay() {
    let fault = |at_s, for_s| {
        format!("[[faults]]\nat_s = {at_s}\naction = 'pause'\ncount = 1\nfor_s = {for_s}\n")
    };
    let recovery = |faults: String| report_after(|r| with(r, &faults)).recover_s.unwrap().0;
    // The second block is due at 6 s and final at 9 s.
    assert_eq!(recovery(fault(5.0, 2.0)), 2.0);
    assert_eq!(recovery(fault(5.0, 2.0) + &fault(6.0, 2.0)), 1.0);
    assert_eq!(recovery(fault(5.0, 2.0) + &fault(8.0, 0.5)), 0.5);
    caught("recover_within_s", |r| {
        with(r, &(fault(5.0, 2.0) + "[expect]\nrecover_within_s = 1.9"))
    });
}

#[test]
fn the_ledger_takes_only_what_a_quorum_sealed() {
    let mut log = Log::new();
    let sound = log.propose(Vec::new());
    let forgeries: [fn(&mut lattice_protocol::RelayHeader); 5] = [
        |header| header.parent = Digest::ZERO,
        |header| header.height += 1,
        |header| header.entries = Digest::ZERO,
        |header| header.state = Digest::ZERO,
        |header| header.rulings = Digest([1; 32]),
    ];
    for forge in forgeries {
        let mut block = sound.clone();
        forge(&mut block.header);
        let (certified, unsealed) =
            (log.finality_certificate(&block.header), log.finality_certificate(&sound.header));
        assert!(!log.ledger.append(&block, &certified) && !log.ledger.append(&block, &unsealed));
    }
    assert_eq!(log.ledger.facts(|_| true).defects.len(), 6);
    let finality_certificate = log.finality_certificate(&sound.header);
    assert!(log.ledger.append(&sound, &finality_certificate));
}

#[test]
fn the_witness_notices_contradictions_and_nothing_else() {
    let log = Log::new();
    let (net, mut witness) = (&log.net, Witness::new(log.net.validator_set.clone()));
    // An approval names a seat, which only the relay chain ties to a serial.
    let mut candidate = net.candidate(net.header(&lattice_relay::testing::chain(0), 0));
    candidate.backings = [8, 9].map(|backer| net.backing(backer, candidate.header.body.id()));
    witness.see(&log.propose(vec![lattice_protocol::Entry::Candidate(Box::new(candidate))]));
    let [a, b] = [1, 2].map(|byte| Some(Digest([byte; 32])));
    let votes = [
        (0, [(Kind::Notarize, a), (Kind::Nullify, None)]),
        (1, [(Kind::Notarize, a), (Kind::Notarize, b)]),
        (2, [(Kind::Nullify, None), (Kind::Finalize, a)]),
        (3, [(Kind::Finalize, a), (Kind::Finalize, a)]),
    ];
    for (signer, pair) in votes {
        pair.into_iter()
            .for_each(|(kind, payload)| witness.vote(signer, About { view: 9, kind, payload }));
    }
    for (validator, sender) in [(4, 4), (5, 6)] {
        // Anybody can make up an approval in another's name.
        let assignment = lattice_protocol::Assignment {
            validator,
            secret: lattice_protocol::TicketSecret::ZERO,
        };
        let signature = lattice_protocol::PartialSignature::ZERO;
        let approvals =
            Message::Approvals(vec![(0, lattice_protocol::Approval { assignment, signature })]);
        witness.overhear(sender, lattice_net::Lane::Duty, &lattice_protocol::encode(&approvals));
        let votes = ConsensusMessage::Entries(vec![net.votes(validator, &[(0, Verdict::Invalid)])]);
        witness.overhear(sender, lattice_net::Lane::Log, &votes.encode());
    }
    let caught: Vec<_> = witness.testimony().contradictions.iter().map(|c| c.0).collect();
    assert_eq!(caught, [1, 2, 4]);
}
