//! The validator's refusals as problem documents.

use lattice_http::{Code, Problem};
use lattice_protocol::ChainUpdate;
use lattice_relay::{Refusal, Rejection, State};
use lattice_validator::{Declined, Limit, Missing};

fn timed(code: Code, detail: impl std::fmt::Display, retry_after_ms: Option<u64>) -> Problem {
    match retry_after_ms {
        Some(ms) => code.because(detail).retry_in(ms),
        None => code.because(detail),
    }
}

pub fn refusal(refusal: &Refusal) -> Problem {
    let code = match refusal {
        Refusal::UnknownChain => Code::UnknownChain,
        Refusal::Closed => Code::Moved,
        Refusal::Away => Code::Unavailable,
        Refusal::UnknownProducer => Code::UnknownProducer,
        Refusal::Suspended => Code::Suspended,
        Refusal::WrongRules | Refusal::NoRules => Code::WrongRules,
        Refusal::Empty => Code::EmptyBundle,
        Refusal::TooLarge { .. } => Code::TooLarge,
        Refusal::Stale => Code::Stale,
        Refusal::WrongParent => Code::WrongParent,
        Refusal::Lapsed => Code::Stale,
        Refusal::OnTrial | Refusal::LapsedAgain { .. } => Code::Busy,
        Refusal::Mail(_) => Code::WrongMail,
        Refusal::Early { .. } => Code::Busy,
        Refusal::KnownInvalid => Code::InvalidBlock,
        Refusal::WindowFull { .. } | Refusal::Credit { .. } | Refusal::Shortage => Code::Busy,
    };
    timed(code, refusal, refusal.retry_after_ms())
}

/// It names the version of the chain's terms in `state`, unless other chains may have decided it.
pub fn rejected_chain_update(state: &State, chain_update: &ChainUpdate, why: Rejection) -> Problem {
    let chain = state.chain(chain_update.chain());
    let version = chain.map(|chain| chain.sequence.saturating_add(chain.registrar_sequence));
    let chain_updates = match (&why, chain_update) {
        (Rejection::ChainUpdateDebt { owed, credit }, _) => {
            return Code::Busy.because(&why).retry_in(owed - credit);
        }
        (Rejection::Refused(why @ (Refusal::Closed | Refusal::Away)), _) => return refusal(why),
        (Rejection::Awaits(_), _) => return Code::Busy.because(why),
        // This very registration may have taken it.
        (Rejection::NameTaken, _) => return Code::Stale.because(why),
        // The network's limits are shared by all chains' allowances.
        (
            Rejection::Limit { .. } | Rejection::NoRoom { .. },
            ChainUpdate::RegisterUntil { .. } | ChainUpdate::SetAllowance { .. },
        ) => None,
        _ if chain_update.registration().is_some() => Some(0),
        _ => version,
    };
    Problem { chain_updates, ..Code::OrderRejected.because(why) }
}

/// Holders refuse chunks in silence, but disks mostly fill up together.
pub fn unsaved(why: Declined, is_own_disk_full: bool) -> Problem {
    let is_the_cause = is_own_disk_full && matches!(why, Declined::Limit(Limit::Life { .. }));
    let mut problem = declined(why);
    if is_the_cause {
        problem.detail += "; this backer's disk is full, and those of others may be too";
    }
    problem
}

pub fn declined(declined: Declined) -> Problem {
    let code = match &declined {
        Declined::Refused(why) => return refusal(why),
        Declined::BadSignature => Code::BadSignature,
        Declined::NotBacker => Code::NotBacker,
        Declined::WrongBundle => Code::WrongBundle,
        Declined::Invalid(_) => Code::InvalidBlock,
        Declined::Limit(Limit::RunTime { .. }) => Code::TooSlow,
        Declined::Limit(Limit::Life { .. }) => Code::TimedOut,
        Declined::Limit(Limit::Stalled { .. }) | Declined::NotSynced => Code::NotSynced,
        Declined::Limit(_) => Code::Busy,
        Declined::Fault => Code::Unavailable,
        Declined::AlreadyIncluded => Code::AlreadyIncluded,
    };
    timed(code, &declined, declined.retry_after_ms())
}

pub fn missing(missing: Missing) -> Problem {
    match missing {
        Missing::Unknown => Code::UnknownBlock.because("no such block is known"),
        Missing::NoRecord => Code::NoRecord
            .because("it was never saved, or is older than the network keeps and may be final"),
        Missing::Expired => Code::Expired.because("the block is older than the network keeps"),
        Missing::BadEncoding => {
            Code::InvalidBlock.because("its producer encoded it badly, so it has no bundle")
        }
        Missing::Unavailable => Code::Unavailable.because("too few validators answer to tell"),
        Missing::NotSynced => not_synced(),
        Missing::Busy => Code::Busy.because("too many blocks are being looked up or rebuilt"),
    }
}

pub fn not_synced() -> Problem {
    Code::NotSynced.because("this validator is catching up, or the network cannot finalize now")
}

#[cfg(test)]
#[test]
fn a_rejection_names_the_terms_that_it_went_by_unless_it_may_rest_on_more() {
    use lattice_protocol::Registration;
    use lattice_relay::testing::{Net, chain, rules};
    let mut net = Net::new(4, 1);
    let suspend = ChainUpdate::SetSuspended { chain: chain(0), sequence: 0, suspended: true };
    net.step(&[net.chain_update(&net.registrar, suspend.clone())]);
    let said = |chain_update, why| {
        let problem = rejected_chain_update(&net.state, chain_update, why);
        (problem.code, problem.chain_updates)
    };
    let register = lattice_relay::testing::register(Registration::new(
        chain(1),
        net.producer.public(),
        rules(0),
    ));
    let full = Rejection::Limit { name: "room", limit: 1, found: 2 };
    assert_eq!(
        said(&suspend, Rejection::WrongSequence { expected: 1 }),
        (Code::OrderRejected, Some(1))
    );
    assert_eq!(
        said(&register, Rejection::Unauthorised("registrar")),
        (Code::OrderRejected, Some(0))
    );
    assert_eq!(said(&register, full), (Code::OrderRejected, None));
    assert_eq!(said(&register, Rejection::NameTaken), (Code::Stale, None));
}

/// Bug 4035.
#[cfg(test)]
#[test]
fn a_backer_whose_disk_is_full_says_so_of_a_block_that_was_not_saved() {
    let names_it = |why, is_full| unsaved(why, is_full).detail.contains("disk is full");
    let late = || Declined::Limit(Limit::Life { limit_ms: 1 });
    assert!(
        names_it(late(), true) && !names_it(late(), false) && !names_it(Declined::NotBacker, true)
    );
}
