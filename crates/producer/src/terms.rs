//! Which of its chain's terms a block names.

use crate::{path::Parent, record::Wishes};
use lattice_http::{Code, Problem};
use lattice_protocol::{ChainInfo, Digest, Header, PublicKey, RulesInfo, queue};

pub(crate) fn may_sign(chain: &ChainInfo, key: PublicKey) -> Result<(), Problem> {
    let why = || format!("the gateway's key {key} is not a producer of {}", chain.name);
    chain.producers.contains(&key).then_some(()).ok_or_else(|| Code::UnknownProducer.because(why()))
}

/// A suspension only holds up the blocks that are queued already.
pub(crate) fn may_take(chain: &ChainInfo, key: PublicKey) -> Result<(), Problem> {
    may_sign(chain, key)?;
    let why = || format!("the registrar has suspended {}", chain.name);
    (!chain.suspended).then_some(()).ok_or_else(|| Code::Suspended.because(why()))
}

/// The first of these [choices](lattice_protocol::ChainInfo::choices) that has the `named` hash, or a
/// module with that hash. So a producer that names its module gets new limits without knowing of them.
pub fn chosen(
    choices: impl IntoIterator<Item = RulesInfo>,
    named: Option<Digest>,
) -> Result<RulesInfo, Problem> {
    let choices = Vec::from_iter(choices);
    let is_named = |it: &&RulesInfo| named.is_none_or(|hash| [it.hash, it.module].contains(&hash));
    choices.iter().find(is_named).copied().ok_or_else(|| {
        let each = choices.iter().map(|it| format!("{} (module {})", it.hash, it.module));
        let usable = Vec::from_iter(each).join(" or ");
        Code::WrongRules.because(format!("that block cannot have these rules, but only {usable}"))
    })
}

/// Newest first.
pub(crate) fn choices(chain: &ChainInfo, parent: Parent) -> Vec<RulesInfo> {
    chain.choices_after(parent.tip.number, parent.rules)
}

/// Beyond one queue, an order that is not known here could end any terms.
pub(crate) fn is_within_queue(chain: &ChainInfo, number: u64) -> bool {
    number.saturating_sub(chain.finalized.number) <= queue(chain.interval_ms)
}

pub(crate) fn allows(chain: &ChainInfo, parent: Parent, header: &Header) -> bool {
    choices(chain, parent)
        .iter()
        .any(|terms| terms.hash == header.rules && header.bundle_bytes <= terms.limits.bundle_bytes)
}

/// The terms of a new block: the newest, unless its post names others.
pub(crate) fn choose(
    chain: &ChainInfo,
    parent: Parent,
    named: Option<Digest>,
    bundle_bytes: usize,
) -> Result<RulesInfo, Problem> {
    let terms = chosen(choices(chain, parent), named)?;
    let limit = terms.limits.bundle_bytes;
    let too_large = || Code::TooLarge.because(format!("a bundle may have at most {limit} bytes"));
    (bundle_bytes <= limit as usize).then_some(terms).ok_or_else(too_large)
}

/// The terms of a block that takes the place of `old`. Its team has been told what it does, so it gets
/// no other module unless the team posts it again.
pub(crate) fn instead(
    chain: &ChainInfo,
    parent: Parent,
    old: &Header,
    module: Digest,
    wishes: &Wishes,
) -> Result<RulesInfo, Problem> {
    let choose = |named| choose(chain, parent, Some(named), old.bundle_bytes as usize);
    choose(old.rules).or_else(|_| choose(wishes.rules.unwrap_or(module)))
}
