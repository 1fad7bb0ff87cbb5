//! A checker, a collector and the order of checks, each driven without a disk.

use super::{
    assignments::{Assignments, check_ms, levels},
    collecting::Collecting,
    collection::Revealed,
    draw::Beacons,
    priority,
};
use crate::{
    disputes::voting::Voter, harness::Harness, jobs::Job, scheduler::Share, wire::Message,
};
use lattice_policy::{assignment, participation};
use lattice_protocol::{
    Approval, Assignment, Backing, Entry, Header, Level, Signed, TicketSecret, ValidatorIndex,
    Verdict,
};
use lattice_relay::testing::{Net, chain};
use std::{collections::BTreeSet, sync::LazyLock};

/// 150 validators, so that the draw matters, and one block that is included and drawn.
static DRAWN: LazyLock<Net> = LazyLock::new(|| {
    let mut net = Net::new(150, 2);
    net.include(&chain(0));
    net.draw(0);
    net
});

fn candidates(team: u64) -> Vec<ValidatorIndex> {
    let draw = DRAWN.block(0).draw().unwrap();
    assignment::candidates(DRAWN.validator_set.thresholds(), &draw, team)
}

/// The first level, and the ceiling at this age.
fn bounds(age_ms: u64) -> (Level, Level) {
    let h = Harness::of(DRAWN.clone(), 0);
    let levels = levels(&h.ctx, &DRAWN.block(0));
    (levels.first, levels.ceiling(&h.ctx.policy, age_ms))
}

/// A validator whose tranche is above `low` and at most `high`, and that is not its own collector.
fn checker(low: Level, high: Level) -> Harness {
    let fits = |&(me, tranche): &(ValidatorIndex, Level)| {
        low < tranche && tranche <= high && !candidates(0).contains(&me)
    };
    let (me, _) = (0..).zip(DRAWN.tranches(0)).find(fits).unwrap();
    Harness::of(DRAWN.clone(), me)
}

const NOBODY: [Vec<ValidatorIndex>; 2] = [Vec::new(), Vec::new()];

/// Who is sent an assignment now, and who an approval.
fn told(h: &mut Harness, assignments: &mut Assignments) -> [Vec<ValidatorIndex>; 2] {
    assignments.reconcile(&mut h.ctx, &Beacons::default());
    let mut told = NOBODY;
    for (to, message) in h.sent() {
        told[usize::from(matches!(message, Message::Approvals(_)))].extend(to);
    }
    told
}

fn sorted(some: &[ValidatorIndex]) -> Vec<ValidatorIndex> {
    BTreeSet::from_iter(some.iter().copied()).into_iter().collect()
}

#[test]
fn a_low_ticket_checks_at_once_and_tells_each_collector_each_thing_once() {
    let (mut h, mut assignments) = (checker(0, bounds(0).0), Assignments::default());
    let team = sorted(&candidates(0)[..3]);
    assert_eq!(told(&mut h, &mut assignments), [team.clone(), vec![]]);
    assert!(assignments.drawn(0).is_some());
    assert_eq!(told(&mut h, &mut assignments), NOBODY);
    h.record(DRAWN.block(0).id, Verdict::Valid);
    let with_backers = sorted(&[&team[..], &DRAWN.block(0).backers].concat());
    assert_eq!(told(&mut h, &mut assignments), [vec![], with_backers]);
    assert_eq!(told(&mut h, &mut assignments), NOBODY);
}

#[test]
fn an_invalid_verdict_gives_no_approval() {
    let (mut h, mut assignments) = (checker(0, bounds(0).0), Assignments::default());
    told(&mut h, &mut assignments);
    h.record(DRAWN.block(0).id, Verdict::Invalid);
    assert_eq!(told(&mut h, &mut assignments), NOBODY);
}

#[test]
fn a_verdict_that_the_votes_refute_gives_no_approval() {
    let (mut h, mut assignments) = (checker(0, bounds(0).0), Assignments::default());
    told(&mut h, &mut assignments);
    let others = h.net.everyone().filter(|&other| other != h.ctx.me);
    let votes = others.map(|other| h.net.votes(other, &[(0, Verdict::Invalid)]));
    let votes = Vec::from_iter(votes.take(h.ctx.thresholds().faulty() + 1));
    h.net.step(&votes);
    h.follow();
    h.record(DRAWN.block(0).id, Verdict::Valid);
    assert_eq!(told(&mut h, &mut assignments), NOBODY);
}

#[test]
fn only_a_collector_that_was_shown_a_ticket_can_call_it() {
    let (mut h, mut assignments) = (checker(bounds(0).1, bounds(2000).1), Assignments::default());
    assert_eq!(told(&mut h, &mut assignments), NOBODY, "it is above the ceiling");
    assert!(!assignments.on_calls(&h.ctx, candidates(0)[0], &[0]));
    h.net.idle(2000);
    h.follow();
    assert_eq!(told(&mut h, &mut assignments)[0], sorted(&candidates(1)[..3]));
    assert!(!assignments.on_calls(&h.ctx, candidates(1)[3], &[0]));
    assert!(assignments.drawn(0).is_none());
    assert!(assignments.on_calls(&h.ctx, candidates(1)[0], &[0]));
    assert!(assignments.drawn(0).is_some());
}

#[test]
fn the_next_team_is_told_while_the_relay_chain_stands_still_unless_we_are_overloaded() {
    for (is_overloaded, team) in [(false, sorted(&candidates(1)[..3])), (true, vec![])] {
        let (mut h, mut assignments) = (checker(0, bounds(0).0), Assignments::default());
        told(&mut h, &mut assignments);
        if is_overloaded {
            let now = h.ctx.now;
            h.ctx.overload.on_sign(now);
        }
        h.pass(2000);
        assert_eq!(told(&mut h, &mut assignments)[0], team);
    }
}

/// Bug 1190.
#[test]
fn a_lasting_overload_makes_repeats_rare_but_does_not_end_them() {
    let (mut h, mut assignments) = (checker(0, bounds(0).0), Assignments::default());
    h.record(DRAWN.block(0).id, Verdict::Valid);
    told(&mut h, &mut assignments);
    for second in 1..=40 {
        let now = h.ctx.now;
        h.ctx.overload.on_sign(now);
        h.pass(1000);
        let is_due = second % 20 == 0;
        let team = if is_due { sorted(&candidates(0)[..3]) } else { vec![] };
        assert_eq!(told(&mut h, &mut assignments)[1], team, "after {second} s");
    }
}

#[test]
fn the_next_candidate_stands_in_for_a_collector_that_is_cut_off() {
    let (mut h, mut assignments) = (checker(0, bounds(0).0), Assignments::default());
    told(&mut h, &mut assignments);
    h.disconnect(candidates(0)[0]);
    assert_eq!(told(&mut h, &mut assignments)[0], [candidates(0)[3]]);
}

fn approval(validator: ValidatorIndex) -> Approval {
    DRAWN.approval(validator, &DRAWN.draw_of(0))
}

/// Lets the collector act, and does its sums. Gives how many there were.
fn settle(h: &mut Harness, collecting: &mut Collecting) -> usize {
    collecting.act(&mut h.ctx);
    let jobs = h.jobs();
    let count = jobs.len();
    for job in jobs {
        let Job::SumApprovals(sum) = job else { panic!("no sum") };
        collecting.on_summed(&mut h.ctx, sum.run(&DRAWN.validator_set));
    }
    if count == 0 { 0 } else { count + settle(h, collecting) }
}

fn approve(h: &mut Harness, collecting: &mut Collecting, approvers: &[ValidatorIndex]) -> usize {
    for &approver in approvers {
        collecting.on_tickets(&mut h.ctx, approver, [(0, Revealed::Approval(approval(approver)))]);
    }
    settle(h, collecting)
}

fn collector(me: ValidatorIndex) -> (Harness, Collecting) {
    let (mut h, mut collecting) = (Harness::of(DRAWN.clone(), me), Collecting::default());
    collecting.reconcile(&mut h.ctx, &Beacons::default());
    (h, collecting)
}

#[test]
fn a_collector_submits_one_certificate_and_counts_no_forged_or_borrowed_approval() {
    let (mut h, mut collecting) = collector(candidates(0)[0]);
    let approvers = DRAWN.approvers(0, DRAWN.everyone()).unwrap();
    approve(&mut h, &mut collecting, &approvers[1..]);
    let last = approval(approvers[0]);
    let assignment = Assignment { secret: TicketSecret::ZERO, ..last.assignment };
    let forged = Approval { assignment, ..last.clone() };
    collecting.on_tickets(&mut h.ctx, approvers[0], [(0, Revealed::Approval(forged))]);
    collecting.on_tickets(&mut h.ctx, approvers[1], [(0, Revealed::Approval(last))]);
    approve(&mut h, &mut collecting, &[]);
    assert_eq!(h.submitted(), []);
    approve(&mut h, &mut collecting, &approvers[..1]);
    assert_eq!(h.submitted(), [DRAWN.certificate(0)]);
    approve(&mut h, &mut collecting, &Vec::from_iter(DRAWN.everyone()));
    assert_eq!(h.submitted(), []);
}

#[test]
fn a_certificate_that_does_not_land_is_submitted_again() {
    let (mut h, mut collecting) = collector(candidates(0)[0]);
    approve(&mut h, &mut collecting, &DRAWN.approvers(0, DRAWN.everyone()).unwrap());
    let submitted = [0, h.ctx.policy.silence_ms - 1, 1].map(|ms| {
        h.pass(ms);
        settle(&mut h, &mut collecting);
        h.submitted()
    });
    assert_eq!(submitted, [vec![DRAWN.certificate(0)], vec![], vec![DRAWN.certificate(0)]]);
}

fn forge(h: &mut Harness, collecting: &mut Collecting, forgers: &[ValidatorIndex]) {
    for &forger in forgers {
        let real = approval(forger);
        let forged = Approval { signature: real.signature.negated().unwrap(), ..real };
        collecting.on_tickets(&mut h.ctx, forger, [(0, Revealed::Approval(forged))]);
    }
}

#[test]
fn forgers_spoil_one_sum_and_are_not_heard_again() {
    let (mut h, mut collecting) = collector(candidates(0)[0]);
    let lowest = DRAWN.approvers(0, DRAWN.everyone()).unwrap();
    let (forgers, rest) = lowest.split_at(5);
    forge(&mut h, &mut collecting, forgers);
    assert_eq!((approve(&mut h, &mut collecting, rest), h.submitted()), (1, vec![]));
    forge(&mut h, &mut collecting, forgers);
    assert_eq!(settle(&mut h, &mut collecting), 0);
    let honest = Vec::from_iter(DRAWN.everyone().filter(|one| !forgers.contains(one)));
    approve(&mut h, &mut collecting, &honest);
    let certificate = DRAWN.certificate_of(0, &DRAWN.approvers(0, honest).unwrap());
    assert_eq!(h.submitted(), [Entry::Certificate(certificate)]);
}

#[test]
fn a_forger_shields_no_other_approver_of_an_invalid_block() {
    let (mut h, mut collecting) = collector(candidates(0)[0]);
    h.record(DRAWN.block(0).id, Verdict::Invalid);
    forge(&mut h, &mut collecting, &[3]);
    approve(&mut h, &mut collecting, &[1, 2]);
    assert_eq!(h.submitted(), [Entry::Evidence(DRAWN.approvals(0, &[1, 2]))]);
}

#[test]
fn no_secret_leaves_before_the_beacon_and_no_approval_for_another_block() {
    let mut net = Net::new(4, 1);
    let serials = [0; 2].map(|_| net.include(&chain(0)));
    let mut h = Harness::of(net, 0);
    let recorded = h.record(h.net.block(0).id, Verdict::Valid);
    assert_eq!(told(&mut h, &mut Assignments::default()), NOBODY);
    let signs = serials.map(|at| h.ctx.signer.approval(&recorded, &h.net.draw_of(at)).is_some());
    assert_eq!(signs, [true, false]);
}

#[test]
fn a_check_is_given_the_time_that_its_header_states_and_lying_backers_cannot_make_it_endless() {
    let h = Harness::new(4);
    let check_ms = |cpu_ms, cost_ms| {
        let mut net = h.net.clone();
        let mut candidate =
            net.candidate(Header { cpu_ms, bundle_bytes: 1_000_000, ..net.header(&chain(0), 0) });
        for backing in &mut candidate.backings {
            let body = Backing { cost_ms, ..backing.body.clone() };
            *backing = Signed::new(&net.validator_set, &net.identity(body.validator), body);
        }
        net.step(&[Entry::Candidate(Box::new(candidate))]);
        (check_ms(&h.ctx, &net.block(0)), u64::from(net.block(0).cpu_ms))
    };
    assert_eq!([check_ms(Some(3), 0).0, check_ms(None, 2).0], [603, 602]);
    let (inflated_ms, allowed_ms) = check_ms(None, u32::MAX);
    assert_eq!(inflated_ms, 600 + allowed_ms);
}

/// Whoever has seen all secrets knows every tranche, and can silence the validators in that order.
#[test]
fn an_overdue_block_is_checked_by_validators_whom_no_secret_gives_away() {
    let (h, block) = (Harness::of(DRAWN.clone(), 0), DRAWN.block(0));
    let due_ms = |one: ValidatorIndex| {
        let lot = DRAWN.tickets[usize::from(one)].private_lot(&block.id);
        assignment::volunteer_ms(&h.ctx.policy, check_ms(&h.ctx, &block), lot)
    };
    let tranches = DRAWN.tranches(0);
    let is_hidden = |&one: &ValidatorIndex| tranches[usize::from(one)] > bounds(due_ms(one)).1;
    let me = DRAWN.everyone().filter(is_hidden).min_by_key(|&one| due_ms(one)).unwrap();
    for (is_overloaded, is_stalled) in [(false, false), (true, false), (false, true)] {
        let (mut h, mut assignments) = (Harness::of(DRAWN.clone(), me), Assignments::default());
        told(&mut h, &mut assignments);
        h.net.idle(if is_stalled { 0 } else { due_ms(me) });
        h.follow();
        h.pass(due_ms(me));
        if is_overloaded {
            let now = h.ctx.now;
            h.ctx.overload.on_sign(now);
        }
        assert_eq!(told(&mut h, &mut assignments), NOBODY);
        let volunteers = !is_overloaded && !is_stalled;
        assert_eq!(assignments.unmet().count(), usize::from(volunteers));
        h.record(block.id, Verdict::Valid);
        // A backer may be in the team of three.
        let [_, approved_to] = told(&mut h, &mut assignments);
        let with_backers = |team| sorted(&[&candidates(team)[..3], &block.backers].concat());
        let is_a_team = (0..32).any(|team| approved_to == with_backers(team));
        assert!(if volunteers { is_a_team } else { approved_to.is_empty() }, "{approved_to:?}");
    }
}

#[test]
fn a_backer_adds_approvals_up_and_calls_nobody() {
    let (mut h, mut collecting) = collector(DRAWN.block(0).backers[0]);
    let approvers = DRAWN.approvers(0, DRAWN.everyone()).unwrap();
    approve(&mut h, &mut collecting, &approvers[1..]);
    h.pass(60_000);
    approve(&mut h, &mut collecting, &[]);
    assert!(h.sent().is_empty());
    approve(&mut h, &mut collecting, &approvers[..1]);
    assert_eq!(h.submitted(), [DRAWN.certificate(0)]);
}

#[test]
fn only_a_cheap_block_is_checked_ahead_of_its_call_and_only_on_a_quiet_distant_machine() {
    let (first, block) = (bounds(0).0, DRAWN.block(0));
    let cheap = lattice_policy::Config {
        eager_bytes: block.header.body.bundle_bytes as usize,
        eager_run_ms: super::assignments::run_ms(&block).into(),
        ..Default::default()
    };
    type Change = fn(&mut Harness, &mut lattice_policy::Config);
    let changes: [Change; 6] = [
        |_, _| {},
        |_, policy| policy.eager_percent = 100,
        |_, policy| policy.eager_bytes -= 1,
        |_, policy| policy.eager_run_ms -= 1,
        |h, _| h.ctx.overload.on_sign(crate::context::Context::START_MS),
        |h, _| h.ctx.link.whole.came(1, crate::context::Context::START_MS),
    ];
    for (number, change) in changes.into_iter().enumerate() {
        let (mut h, mut policy) = (checker(first, first + 3), cheap.clone());
        change(&mut h, &mut policy);
        h.facts().policy = policy.into();
        let mut assignments = Assignments::default();
        told(&mut h, &mut assignments);
        assert_eq!(assignments.unmet().count(), usize::from(number == 0), "change {number}");
    }
}

#[test]
fn a_validator_that_is_no_candidate_collects_nothing() {
    let near = [candidates(0), candidates(1), DRAWN.block(0).backers.into()].concat();
    let (mut h, mut collecting) = collector(DRAWN.everyone().find(|v| !near.contains(v)).unwrap());
    approve(&mut h, &mut collecting, &Vec::from_iter(DRAWN.everyone()));
    assert_eq!(h.submitted(), []);
}

#[test]
fn tickets_that_come_before_the_beacon_are_kept() {
    let (mut h, mut collecting) =
        (Harness::of(Net::new(150, 2), candidates(0)[0]), Collecting::default());
    approve(&mut h, &mut collecting, &DRAWN.approvers(0, DRAWN.everyone()).unwrap());
    h.net = DRAWN.clone();
    h.follow();
    collecting.reconcile(&mut h.ctx, &Beacons::default());
    settle(&mut h, &mut collecting);
    assert_eq!(h.submitted(), [DRAWN.certificate(0)]);
}

#[test]
fn approvals_become_evidence_when_more_than_one_accuses_and_not_before() {
    let (mut h, mut collecting) = collector(candidates(0)[0]);
    approve(&mut h, &mut collecting, &[1, 2]);
    for (accuser, evidence) in
        [(3, vec![]), (4, vec![Entry::Evidence(DRAWN.approvals(0, &[1, 2]))])]
    {
        h.net.step(&[DRAWN.votes(accuser, &[(0, Verdict::Invalid)])]);
        h.follow();
        collecting.reconcile(&mut h.ctx, &Beacons::default());
        settle(&mut h, &mut collecting);
        assert_eq!(h.submitted(), evidence);
    }
}

/// The share and rank of the check that `h` owes on block 0 if every collector calls it, and
/// whether it may begin.
fn owed(h: &mut Harness) -> (Share, u64, bool) {
    let mut assignments = Assignments::default();
    for collector in told(h, &mut assignments)[0].clone() {
        assignments.on_calls(&h.ctx, collector, &[0]);
    }
    let owed = priority::owed(&h.ctx, &assignments, &voter(h)).remove(0);
    (owed.share, owed.rank, owed.called)
}

/// One that knows its places in the open disputes.
pub(super) fn voter(h: &Harness) -> Voter {
    let mut voter = Voter::default();
    voter.jury.follow(&h.ctx, &Beacons::default());
    voter
}

/// The highest tranche of a dispute's first round.
pub(super) fn first_round(net: &Net) -> Level {
    let (set, policy) = (&net.validator_set, lattice_policy::Config::default());
    participation::first_level(&policy, set.thresholds(), set.needs(&Default::default()), 0)
}

#[test]
fn a_high_ticket_gives_way_to_a_low_one_of_a_block_that_came_a_second_later() {
    let (first, ceiling) = bounds(0);
    let (mut low, mut high) = (checker(0, first / 4), checker(ceiling - 5, ceiling));
    assert!(owed(&mut low).1 + 1000 < owed(&mut high).1);
}

#[test]
fn a_surplus_check_gives_way_in_a_queue_of_seconds_but_not_for_ever() {
    let (first, ceiling) = bounds(0);
    let (mut low, mut high) = (checker(0, first / 4), checker(ceiling - 5, ceiling));
    let later_ms = owed(&mut high).1 - owed(&mut low).1;
    assert!((5000..12_000).contains(&later_ms), "{later_ms}");
}

#[test]
fn a_ticket_that_an_unlucky_draw_needs_goes_before_an_uncalled_one_except_under_overload() {
    let (first, _) = bounds(0);
    let uncalled_ms = owed(&mut checker(first - 3, first)).1;
    for (low, is_overloaded, goes_first) in
        [(first, false, true), (first, true, false), (first * 3 / 2, false, false)]
    {
        let mut h = checker(low, low + 3);
        if is_overloaded {
            let now = h.ctx.now;
            h.ctx.overload.on_sign(now);
        }
        assert_eq!(owed(&mut h).1 < uncalled_ms, goes_first, "{low}, {is_overloaded}");
    }
}

#[test]
fn an_overloaded_validator_checks_a_seated_block_only_while_it_owes_no_included_one() {
    let mut net = DRAWN.clone();
    let header = Header { bundle_bytes: 5 << 20, ..net.header(&chain(1), 0) };
    net.step(&[net.seat(&header)]);
    net.step(&[Entry::Beacon(net.beacon(net.state.height()))]);
    let begins = |me, is_overloaded| {
        let (mut h, mut assignments) = (Harness::of(net.clone(), me), Assignments::default());
        h.hold(header.id());
        if is_overloaded {
            let now = h.ctx.now;
            h.ctx.overload.on_sign(now);
        }
        told(&mut h, &mut assignments);
        let owed = priority::owed(&h.ctx, &assignments, &Voter::default());
        let ahead = owed.iter().find(|it| !it.pending.is_included())?;
        Some((owed.len(), ahead.called))
    };
    let all = |is_overloaded| {
        BTreeSet::from_iter(net.everyone().filter_map(|me| begins(me, is_overloaded)))
    };
    assert_eq!(all(false), [(1, true), (2, true)].into());
    assert_eq!(all(true), [(1, true), (2, false)].into());
}

#[test]
fn a_leader_slows_down_only_if_it_is_short_of_cpu_and_an_approval_is_late() {
    for (is_starved, age_s) in [(true, 6), (true, 3), (false, 6)] {
        let mut net = DRAWN.clone();
        (0..age_s).for_each(|_| net.idle(1000));
        let mut h = Harness::of(net, 0);
        let now = h.ctx.now;
        h.ctx.overload.on_sign(now);
        if is_starved {
            (0..2).for_each(|_| h.ctx.overload.on_late_waking(now));
        }
        assert_eq!(h.ctx.leads_slowly(), (is_starved, age_s) == (true, 6));
    }
}

#[test]
fn in_a_dispute_needed_checkers_keep_their_share_and_the_others_go_by_rounds() {
    let mut net = DRAWN.clone();
    net.idle(2000);
    net.idle(2000);
    net.step(&[net.votes(0, &[(0, Verdict::Invalid)])]);
    let (tranches, first) = (net.tranches(0), first_round(&net));
    let find = |net: &Net, (low, high): (Level, Level)| {
        let fits = |&v: &ValidatorIndex| (low + 1..=high).contains(&tranches[usize::from(v)]);
        owed(&mut Harness::of(net.clone(), (2..150).find(fits).unwrap()))
    };
    let (low, high, secret) = ((0, bounds(0).0), (bounds(0).1, first), (90, 100));
    assert_eq!(find(&net, low).0, Share::Approval);
    assert!(matches!(find(&net, high), (Share::Dispute, _, true)));
    assert!(matches!(find(&net, (first, bounds(4000).1)), (Share::Approval, _, true)));
    assert!(matches!(find(&net, secret), (Share::Dispute, _, false)));

    let suspect = find(&net, secret);
    net.step(&[net.votes(1, &[(0, Verdict::Valid)])]);
    assert!(suspect.1 < find(&net, high).1, "a block that looks invalid goes first");
    net.idle(16_000);
    assert!(find(&net, secret).2);
}

/// With a lot of their own, a dispute's checkers came on top of the block's approvers.
#[test]
fn a_dispute_is_checked_in_the_order_of_the_tickets() {
    let mut net = DRAWN.clone();
    net.step(&[net.votes(0, &[(0, Verdict::Invalid)])]);
    let (tranches, first) = (net.tranches(0), first_round(&net));
    let mut all = Vec::from_iter((1..150).filter(|&one| !net.block(0).has_voted(one)).map(|me| {
        let h = Harness::of(net.clone(), me);
        let owed = priority::owed(&h.ctx, &Assignments::default(), &voter(&h)).remove(0);
        (tranches[usize::from(me)], owed.rank, owed.called)
    }));
    all.sort();
    assert!(all.iter().all(|&(tranche, _, called)| called == (tranche <= first)));
    assert!(all.is_sorted_by_key(|&(_, rank, _)| rank) && all[0].1 + 2000 < all[149 / 2].1);
}

#[test]
fn a_validator_that_is_behind_shows_no_ticket() {
    let (mut h, mut assignments) = (checker(0, bounds(0).0), Assignments::default());
    h.facts().mode = lattice_consensus::Mode::Behind;
    assert_eq!(told(&mut h, &mut assignments), NOBODY);
}

#[test]
fn a_collector_that_may_have_restarted_is_told_again() {
    let (mut h, mut assignments) = (checker(0, bounds(0).0), Assignments::default());
    let collector = candidates(0)[..3].iter().copied().find(|&one| one != h.ctx.me).unwrap();
    told(&mut h, &mut assignments);
    h.disconnect(collector);
    told(&mut h, &mut assignments);
    h.reconnect(collector);
    assert_eq!(told(&mut h, &mut assignments)[0], [collector]);
}

#[test]
fn a_peer_that_keeps_forging_tickets_is_not_heard_for_a_while() {
    let (mut h, mut collecting) = collector(candidates(0)[0]);
    let approvers = DRAWN.approvers(0, DRAWN.everyone()).unwrap();
    let borrowed = approval(approvers[1]);
    for _ in 0..5 {
        collecting.on_tickets(
            &mut h.ctx,
            approvers[0],
            [(0, Revealed::Approval(borrowed.clone()))],
        );
    }
    approve(&mut h, &mut collecting, &approvers);
    assert_eq!(h.submitted(), []);
    h.pass(1000);
    approve(&mut h, &mut collecting, &approvers[..1]);
    assert_eq!(h.submitted(), [DRAWN.certificate(0)]);
}

/// Shows the collector these validators' assignments, and gives those whom it then calls.
fn called(
    h: &mut Harness,
    collecting: &mut Collecting,
    shown: &[ValidatorIndex],
) -> Vec<ValidatorIndex> {
    for &validator in shown {
        let assignment = Revealed::Assignment(DRAWN.assignment(validator, &DRAWN.draw_of(0)));
        collecting.on_tickets(&mut h.ctx, validator, [(0, assignment)]);
    }
    collecting.act(&mut h.ctx);
    h.sent().into_iter().flat_map(|(to, _)| to).collect()
}

/// On 500 machines a flood's slowest blocks were those that nobody had accused.
#[test]
fn in_a_flood_of_disputes_a_collector_calls_enough_for_a_bare_quorum_without_waiting() {
    let [calm, flood] = [7, 8].map(|accusers| {
        let (mut h, mut collecting) = collector(candidates(0)[0]);
        let mut all = called(&mut h, &mut collecting, &Vec::from_iter(DRAWN.everyone()));
        h.pass(1900);
        all.extend(called(&mut h, &mut collecting, &[]));
        for accuser in 0..accusers {
            let serial = h.net.include(&chain(1));
            h.net.step(&[h.net.votes(accuser, &[(serial, Verdict::Invalid)])]);
        }
        h.follow();
        h.ctx.exposed.follow(h.net.validator_set.thresholds(), &h.net.state);
        collecting.reconcile(&mut h.ctx, &Beacons::default());
        all.extend(called(&mut h, &mut collecting, &[]));
        let (tranches, first) = (DRAWN.tranches(0), bounds(0).0);
        let checks = |one: &u16| all.contains(one) || tranches[usize::from(*one)] <= first;
        DRAWN.approvers(0, DRAWN.everyone().filter(checks).filter(|one| one % 3 != 0))
    });
    assert!(calm.is_none() && flood.is_some());
}

#[test]
fn a_checker_that_has_restarted_and_shows_its_ticket_again_is_called_again() {
    let (mut h, mut collecting) = collector(candidates(0)[0]);
    // Every fourth is missing, so that those who check at once are too few.
    called(&mut h, &mut collecting, &Vec::from_iter(DRAWN.everyone().filter(|one| one % 4 != 0)));
    h.pass(2000);
    let first = called(&mut h, &mut collecting, &[]);
    assert_eq!(called(&mut h, &mut collecting, &first[..1]), first[..1]);
}

#[test]
fn a_certificate_whose_signer_is_disabled_is_made_again_without_it() {
    let (mut h, mut collecting) = collector(candidates(0)[0]);
    approve(&mut h, &mut collecting, &Vec::from_iter(DRAWN.everyone()));
    assert_eq!(h.submitted(), [DRAWN.certificate(0)]);

    let backers = DRAWN.state.backers(&DRAWN.validator_set, &chain(1));
    let approvers = DRAWN.approvers(0, DRAWN.everyone()).unwrap();
    h.disable(approvers.into_iter().find(|one| !backers.contains(one)).unwrap(), &chain(1));
    collecting.reconcile(&mut h.ctx, &Beacons::default());
    settle(&mut h, &mut collecting);
    assert_eq!(h.submitted(), [h.net.certificate(0)]);
}

#[test]
fn a_chains_next_dispute_is_checked_once_we_have_upheld_the_one_before() {
    let mut net = Net::new(25, 1);
    let serials = [0; 2].map(|_| net.include(&chain(0)));
    let mut silent = net.everyone().filter(|&one| !net.block(0).has_voted(one));
    let [me, first, second] = [0; 3].map(|_| silent.next().unwrap());
    for (accuser, serial) in [first, second].into_iter().zip(serials) {
        net.step(&[net.votes(accuser, &[(serial, Verdict::Invalid)])]);
    }
    let mut h = Harness::of(net, me);
    for serial in serials {
        let owed = priority::owed(&h.ctx, &Assignments::default(), &Voter::default());
        assert_eq!(Vec::from_iter(owed.iter().map(|owed| owed.pending.serial)), [serial]);
        h.record(h.net.block(serial).id, Verdict::Valid);
    }
}

#[test]
fn a_dispute_that_others_are_to_check_holds_up_none_of_its_chains_later_ones() {
    let mut net = DRAWN.clone();
    let joined = [0; 3].map(|_| net.include(&chain(0)));
    joined.into_iter().for_each(|serial| _ = net.approve(serial));
    net.step(&[net.votes(0, &[(joined[0], Verdict::Invalid)])]);
    let (tranches, first) = (joined.map(|serial| net.tranches(serial)), first_round(&net));
    let are_first = |me: u16| tranches.each_ref().map(|all| all[usize::from(me)] <= first);
    let me = (1..150).find(|&me| are_first(me) == [false, true, true]);
    let mut h = Harness::of(net.clone(), me.unwrap());
    for &serial in &joined[1..] {
        let owed = priority::owed(&h.ctx, &Assignments::default(), &voter(&h));
        let called = owed.iter().filter(|owed| owed.called).map(|owed| owed.pending.serial);
        assert_eq!(Vec::from_iter(called), [serial]);
        h.record(net.block(serial).id, Verdict::Valid);
    }
}

#[test]
fn a_chain_with_a_wider_window_has_as_many_more_of_its_disputes_checked_at_once() {
    let at_once = [6000, 1000].map(|interval_ms| {
        let mut net = Net::new(10, 1);
        net.set_interval(&chain(0), interval_ms);
        let [_, joined @ ..] = [0; 4].map(|_| net.include(&chain(0)));
        joined.into_iter().for_each(|serial| _ = net.approve(serial));
        net.step(&[net.votes(0, &[(joined[0], Verdict::Invalid)])]);
        priority::owed(&Harness::of(net, 1).ctx, &Assignments::default(), &Voter::default()).len()
    });
    assert_eq!(at_once, [1, 2]);
}

#[test]
fn a_check_that_is_owed_for_longer_than_a_team_waits_means_overload() {
    let ctx = checker(0, bounds(0).0).ctx;
    let mut duties = crate::duties::Duties::new(ctx, 0);
    duties.settle();
    // The wait for backers does not count, so both say at once that they lack the bundle.
    let pending = duties.ctx.state.pending().next().unwrap().clone();
    let lack = lattice_protocol::encode(&Message::Lack { block: pending.id, whole: true }).into();
    pending.backers.repeat(2).into_iter().for_each(|backer| duties.on_bytes(backer, &lack));
    let is_overloaded = [2000, 1].map(|ms| {
        duties.on_time(ms);
        duties.on_tick();
        duties.ctx.is_overloaded()
    });
    assert_eq!(is_overloaded, [false, true]);
}

#[test]
fn a_validator_that_catches_up_with_a_late_block_takes_the_network_to_be_overloaded() {
    let after = [0, 6000].map(|age_ms| {
        let mut h = Harness::new(31);
        let serial = h.net.include(&lattice_relay::testing::chain(0));
        h.net.draw(serial);
        h.net.idle(age_ms);
        h.follow();
        h.ctx.on_synced();
        (h.ctx.is_overloaded(), h.ctx.link.window.bytes() == h.ctx.policy.least_window_bytes)
    });
    assert_eq!(after, [(false, false), (true, true)]);
}

#[test]
fn a_later_teams_collector_serves_while_the_relay_chain_stands_still() {
    let near = [candidates(0), candidates(1)].concat();
    let (mut h, mut collecting) =
        collector(*candidates(2).iter().find(|v| !near.contains(v)).unwrap());
    h.pass(2 * h.ctx.policy.team_ms);
    approve(&mut h, &mut collecting, &Vec::from_iter(DRAWN.everyone()));
    assert_eq!(h.submitted(), [DRAWN.certificate(0)]);
}
