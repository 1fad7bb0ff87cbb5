//! The validator's refusals as problem documents.

use lattice_http::{Code, Problem};
use lattice_relay::{Refusal, Rejection};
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
        Refusal::UnknownProducer => Code::UnknownProducer,
        Refusal::Suspended => Code::Suspended,
        Refusal::WrongRules | Refusal::NoRules => Code::WrongRules,
        Refusal::Empty => Code::EmptyBundle,
        Refusal::TooLarge { .. } => Code::TooLarge,
        Refusal::Stale => Code::Stale,
        Refusal::WrongParent => Code::WrongParent,
        Refusal::KnownInvalid => Code::InvalidBlock,
        Refusal::WindowFull | Refusal::AwaitsApproval { .. } => Code::Busy,
    };
    timed(code, refusal, refusal.retry_after_ms())
}

pub fn rejected_chain_update(why: Rejection) -> Problem {
    match why {
        Rejection::ChainUpdateDebt { owed, credit } => {
            Code::Busy.because(why).retry_in(owed - credit)
        }
        _ => Code::OrderRejected.because(why),
    }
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
