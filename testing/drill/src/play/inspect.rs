//! Looks at the relay chain of each honest validator of this host, during the run and after it.

use super::{Stage, network::Network};
use crate::{audit::MAX_LAG_MS, record::View};
use anyhow::Result;
use futures::{StreamExt, stream};
use lattice_protocol::{Serial, ValidatorIndex};
use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed, time::Duration};
use tokio::time::sleep;

const AT_ONCE: usize = 16;

pub struct Inspector(Vec<Subject>);

#[derive(Default)]
struct Subject {
    view: View,
    checked: BTreeSet<Serial>,
    /// Older blocks had ended when it last answered, so it can have begun no more checks of them.
    from: Serial,
}

impl Inspector {
    pub fn new(net: &Network) -> Self {
        let view = |validator| View { validator, ..View::default() };
        Self(net.honest().map(|v| Subject { view: view(v), ..Subject::default() }).collect())
    }

    pub fn views(&self) -> impl Iterator<Item = &View> {
        self.0.iter().map(|subject| &subject.view)
    }

    /// Visits the validators in turn, for ever, and slowly enough to cost them next to nothing.
    pub async fn patrol(&mut self, net: &Network) {
        let gap = Duration::from_secs(3) / self.0.len().clamp(1, 150) as u32;
        loop {
            for subject in &mut self.0 {
                // One that is down now is asked again in the next round.
                let _ = subject.visit(net).await;
                sleep(gap).await;
            }
            sleep(gap).await;
        }
    }

    /// A last visit. Every validator that is sound must have caught up, or do so now.
    pub async fn close(mut self, stage: &Stage, ended_ms: u64) -> (Vec<View>, Vec<u16>) {
        let net = &*stage.net;
        let height = net.ledger.lock().state().height();
        let quorate = net.plan.quorate().iter().any(|span| span.contains(&ended_ms));
        let close = async |subject: &mut Subject| {
            let owes = quorate
                && !net.has_retired.load(Relaxed)
                && net.plan.is_sound(subject.view.validator, ended_ms);
            subject.view.owed_height = owes.then_some(height);
            while !subject.last_visit(net).await.is_ok_and(|reached| reached >= height)
                && owes
                && stage.clock.now_ms() < ended_ms + MAX_LAG_MS
            {
                sleep(Duration::from_millis(500)).await;
            }
        };
        stream::iter(&mut self.0).for_each_concurrent(AT_ONCE, close).await;
        let mut checks = vec![0; net.ledger.lock().state().next_serial() as usize];
        for &serial in self.0.iter().flat_map(|subject| &subject.checked) {
            if let Some(count) = checks.get_mut(serial as usize) {
                *count += 1;
            }
        }
        (self.0.into_iter().map(|subject| subject.view).collect(), checks)
    }
}

impl Subject {
    fn running(&self, net: &Network) -> Result<ValidatorIndex> {
        anyhow::ensure!(net.fleet.pid(self.view.validator).is_some(), "it does not run");
        Ok(self.view.validator)
    }

    /// Returns its height.
    async fn visit(&mut self, net: &Network) -> Result<u64> {
        let validator = self.running(net)?;
        let oldest_pending = {
            let ledger = net.ledger.lock();
            ledger.state().pending().next().map_or(ledger.state().next_serial(), |p| p.serial)
        };
        // A validator that lags may yet begin on blocks that have just ended.
        let from = std::cmp::min(self.from, oldest_pending).saturating_sub(256);
        self.checked.extend(net.probe.checks_begun(validator, from).await?);
        self.from = oldest_pending;
        let status = net.probe.status(validator).await?;
        let header = net.probe.relay_header(validator, status.height).await?;
        self.view.headers.push((status.height, header.digest()));
        self.view.disabled = status.disabled;
        Ok(status.height)
    }

    async fn last_visit(&mut self, net: &Network) -> Result<u64> {
        // A closed epoch gives no tips.
        if net.ledger.lock().state().moved_to().is_some() {
            return self.visit(net).await;
        }
        let chains = net.probe.chains(self.running(net)?).await?;
        let ours = chains.iter().filter(|c| c.finalized.number > 0 && net.runs_chain(&c.name));
        // The header comes last, so that its height covers these.
        let height = self.visit(net).await?;
        self.view.finals = ours.map(|chain| chain.finalized.id).collect();
        Ok(height)
    }
}
