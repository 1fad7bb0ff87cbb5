//! Whether the chains fit a charter, before an adoption pauses their updates.

use anyhow::Context;
use lattice_client::{Client, wire::ChainInfo};
use lattice_protocol::{
    BlockId, CARRIED_EPOCH, Genesis, Head, InheritedChain, Opening, Rules, RulesInfo, Succession,
    ValidatorSet, frozen, turn::Settings,
};
use lattice_relay::State;

/// Fails only on the word of a third and one. Silence passes, since the adopted genesis is checked too.
pub async fn check(old: &Client, charter: &ValidatorSet) -> anyhow::Result<()> {
    let ask = async |at| {
        let all: Vec<ChainInfo> = old.get(at, "/v1/chains").await?;
        Ok(Vec::from_iter(all.into_iter().map(bare)))
    };
    let mut verdict = Ok(());
    for voices in [1, old.certain()] {
        verdict = old.agreed(voices, &ask).await.map_or(Ok(()), |chains| fit(charter, chains));
        if verdict.is_ok() {
            break;
        }
    }
    verdict.context("the network does not fit that plan")
}

/// The same for these validators under other settings.
pub async fn check_settings(old: &Client, settings: &Settings) -> anyhow::Result<()> {
    let genesis = Genesis {
        params: settings.params.clone(),
        chains: Vec::new(),
        follows: None,
        ..old.validator_set().genesis().clone()
    };
    check(old, &*ValidatorSet::new(genesis)?).await
}

/// A chain with its allowance, and with no block or module.
fn bare(chain: ChainInfo) -> InheritedChain {
    // A chain whose limits were cut holds room for one block under the old ones.
    let reserved = chain.reserved();
    let mut allowance = reserved.covering(chain.schedule.iter().map(RulesInfo::terms));
    allowance.reservation.mean_cpu_ms = Some(reserved.mean_cpu_ms());
    allowance.reservation.mean_bundle_bytes = Some(reserved.mean_bundle_bytes());
    let ChainInfo { name, owner, module_bytes, .. } = chain;
    // A chain whose quota was cut still holds the modules that it had.
    allowance.module_quota =
        allowance.module_quota.max(module_bytes.try_into().unwrap_or(u32::MAX));
    let rules = Rules { module: Default::default(), limits: allowance.limits };
    InheritedChain {
        tip: frozen::Tip { number: 0, id: BlockId::ZERO, head: Head::ZERO },
        name,
        owner,
        producers: vec![owner],
        suspects: Vec::new(),
        allowance,
        sequence: 0,
        registrar_sequence: 0,
        suspended: false,
        proof: None,
        rules: vec![(1, rules)],
        upload: Vec::new(),
        invalid: Vec::new(),
    }
}

/// A genesis that lists its chains puts them to the same test as one that awaits them.
fn fit(charter: &ValidatorSet, chains: Vec<InheritedChain>) -> anyhow::Result<()> {
    let (mut genesis, opening) =
        (charter.genesis().clone(), Opening { chains, ..Opening::default() });
    let any =
        Succession { version_since: Some(CARRIED_EPOCH), ..Succession::after(charter, Vec::new()) };
    genesis.follows = Some(Succession { epoch: CARRIED_EPOCH, seats: None, opening, ..any });
    State::genesis(&*ValidatorSet::new(genesis)?)?;
    Ok(())
}

/// Bug 1901.
#[cfg(test)]
#[test]
fn modules_above_a_cut_quota_must_fit_too() {
    let [net, empty] = [2, 0].map(|chains| lattice_relay::testing::Net::new(4, chains));
    let half = u64::from(net.validator_set.params().total_module_bytes / 2);
    let fits = |module_bytes| {
        let chains = net.state.chains().map(|it| bare(ChainInfo { module_bytes, ..it.info() }));
        fit(&empty.validator_set, chains.collect()).is_ok()
    };
    assert!(fits(half) && !fits(half + 1));
}
