//! Whether the chains fit a charter, before an adoption pauses their updates.

use anyhow::Context;
use lattice_client::{Client, wire::ChainInfo};
use lattice_protocol::{
    CARRIED_EPOCH, InheritedChain, Opening, Registration, Rules, Succession, ValidatorSet,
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

/// A chain with its allowance, and with no block or module.
fn bare(ChainInfo { name, owner, allowance, .. }: ChainInfo) -> InheritedChain {
    let rules = Rules { module: Default::default(), limits: allowance.limits };
    InheritedChain {
        tip: Registration::new(name.clone(), owner, rules.clone()).origin(),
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
    let any = Succession::after(charter, Vec::new());
    genesis.follows = Some(Succession { epoch: CARRIED_EPOCH, seats: None, opening, ..any });
    State::genesis(&*ValidatorSet::new(genesis)?)?;
    Ok(())
}
