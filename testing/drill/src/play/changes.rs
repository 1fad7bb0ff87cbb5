//! Plays a scenario's changes of the validators, as their operators would.
//!
//! Each epoch is a [`Network`] of its own, whose plan is in that epoch's indices. Its beacon key is
//! dealt, like the first one's. Everything after the ceremony is the real thing.

use super::{Network, Stage, TICK, blocking, genesis, hosts::Layout};
use crate::rogue::Orders;
use anyhow::{Context, Result, bail};
use futures::future::join_all;
use lattice_client::Client;
use lattice_devnet::machine::{Fitted, Site};
use lattice_protocol::{
    Change, Endorsement, Founded, Genesis, Seed, Signed, ValidatorIndex, deal_charter,
};
use lattice_scenario::{Operator, Turnover};
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

const ENDORSE_AGAIN: Duration = Duration::from_secs(1);

/// Founds and starts the epoch after that of `old`. `first` has the plan that names operators.
pub async fn succeed(
    first: &Stage,
    old: &Arc<Stage>,
    turnover: &Turnover,
    settings: Fitted,
) -> Result<Arc<Stage>> {
    old.clock.until(turnover.at_ms).await;
    let layout = Layout::new(None, turnover.members.len())?;
    let (charter, operators) = deal(&old.net, turnover, &layout, &settings);
    let plan = first.net.plan.seated(&operators, old.clock.now_ms());
    // The operators allow for those who are down or hostile, beside the usual tenth.
    let unsound = plan.thresholds.indices().filter(|&one| !plan.is_sound(one, old.clock.now_ms()));
    let absences = (operators.len() / 10).max(unsound.count()) as u16;
    let genesis = adopt(&old.net, charter.genesis, absences).await?;

    let epoch = old.net.validator_set.epoch() + 1;
    let site = Site::new(&first.net.site.root.join(format!("epoch-{epoch}")))?;
    Orders::start_clock(&site.root, old.clock.started_ms)?;
    let (before, keys) = (old.net.clone(), charter.validators);
    let start =
        move || before.successor(plan, (layout, site, &settings), (genesis, keys), operators);
    let new = Arc::new(Stage {
        net: blocking(start).await?.into(),
        next: Default::default(),
        ..Stage::clone(old)
    });
    tracing::info!("{:>4} s: started epoch {epoch}", old.clock.now_ms() / 1000);
    Ok(old.next.get_or_init(|| new).clone())
}

/// The charter, and the operator at each of its indices.
fn deal(
    old: &Network,
    turnover: &Turnover,
    layout: &Layout,
    settings: &Fitted,
) -> (Founded, Vec<Operator>) {
    let seat = |&operator: &Operator| {
        let was = old.operators.iter().position(|&other| other == operator);
        let kept = was.filter(|_| !turnover.new_keys.contains(&operator));
        let seed =
            kept.map_or_else(|| Seed::random(&mut rand::rng()), |at| old.keys[at].seed.clone());
        (operator, (seed, was.map(|index| index as ValidatorIndex)))
    };
    let mut seats = Vec::from_iter(turnover.members.iter().map(seat));
    seats.sort_by_cached_key(|(_, (seed, _))| seed.identity().public());
    let (operators, seats): (Vec<_>, _) = seats.into_iter().unzip();
    // Another number of validators needs other machines for the same load.
    let plan = old.plan.seated(&operators, 0);
    let params = genesis::params(&plan, settings, &old.registrations);
    let place = |index| layout.addresses(index);
    (deal_charter(&mut rand::rng(), &old.validator_set, seats, params, place), operators)
}

/// Each honest validator endorses until the relay chain has that. Gives the adopted genesis.
async fn adopt(old: &Network, charter: Genesis, absences: u16) -> Result<Genesis> {
    let (client, proposal) = (Client::new(old.validator_set.clone()), charter.proposal());
    let state = || old.ledger.lock().state().clone();
    let endorse = async |validator: ValidatorIndex| {
        let body = Endorsement { validator, number: 1, proposal, absences };
        let identity = old.keys[usize::from(validator)].seed.identity();
        let change = Change::Endorsement(Signed::new(&old.validator_set, &identity, body));
        while state().check_change(&old.validator_set, &change).is_ok() {
            // One that is down does so when it is back.
            let _ = client.post(validator, "/v1/change", &change).await;
            sleep(ENDORSE_AGAIN).await;
        }
    };
    let adopted = async {
        loop {
            match state().frozen_opening() {
                Some(frozen) => return charter.clone().opened(frozen),
                None => sleep(TICK).await,
            }
        }
    };
    let endorsing = async {
        join_all(old.honest().map(endorse)).await;
        std::future::pending::<()>().await
    };
    tokio::select! {
        genesis = adopted => genesis.context("the opening is malformed"),
        () = endorsing => bail!("the endorsing has ended"),
    }
}

/// Returns once the documents allow a closed epoch's validators to be switched off.
pub async fn served_its_time(stage: &Stage) {
    let net = &stage.net;
    let may_retire = || {
        let info = net.ledger.lock().state().change_info(&net.validator_set);
        lattice_node::words::may_switch_off(&net.validator_set, &info)
    };
    while stage.next.get().is_none() || !may_retire() {
        sleep(10 * TICK).await;
    }
}

/// Validators stay for at least a minute more, so one that ends before this has ended too early.
pub async fn retire(stage: &Stage) {
    let net = stage.net.clone();
    tracing::info!(
        "{:>4} s: epoch {} retires",
        stage.clock.now_ms() / 1000,
        net.validator_set.epoch()
    );
    blocking(move || net.retire()).await;
}

impl Stage {
    /// This epoch's stage, and then each later one's.
    pub fn onwards(self: &Arc<Self>) -> impl Iterator<Item = Arc<Self>> + use<> {
        std::iter::successors(Some(self.clone()), |stage| stage.next.get().cloned())
    }

    /// The stage of the epoch that has the chain now.
    pub fn holding(self: &Arc<Self>, chain: &lattice_protocol::ChainName) -> Arc<Self> {
        let has_it = |stage: &Arc<Self>| stage.net.ledger.lock().state().chain(chain).is_some();
        self.onwards().filter(has_it).last().unwrap_or_else(|| self.clone())
    }
}
