//! Which successor this operator wants, and its endorsement of that.

use crate::{
    Ceremony, Endorser, fit,
    home::Home,
    layout::KEY,
    steward::{Live, PAUSE},
};
use anyhow::Context;
use lattice_node::{note_of_endorsing, read_genesis};
use lattice_protocol::{Proposal, ValidatorKeys, ValidatorSet};
use std::{convert::Infallible, future::pending, sync::Arc};
use tokio::{sync::watch, time::timeout};

pub struct Charter {
    pub epoch: Arc<ValidatorSet>,
    pub proposal: Proposal,
    pub absences: u16,
    /// Unless the operator has no seat in it.
    pub keys: Option<ValidatorKeys>,
}

/// The operator's secrets in `epoch`, if it has a seat there.
pub fn keys_in(home: &Home, epoch: &ValidatorSet) -> anyhow::Result<Option<ValidatorKeys>> {
    let kept = home.layout.folder.join(format!("epochs/{}/{KEY}", epoch.epoch()));
    let fits = |keys: &ValidatorKeys| {
        let member = epoch.index_of(&keys.seed.identity().public()).and_then(|me| epoch.member(me));
        member.is_some_and(|it| Some(it.beacon) == keys.beacon_key())
    };
    let files =
        home.layout.ceremony_keys()?.into_iter().chain([kept, home.layout.config.keys.clone()]);
    if let Some(keys) = files.filter_map(|it| home.keys_in(&it).ok()).find(fits) {
        return Ok(Some(keys));
    }
    let Some((_, seed)) = home.key_in(epoch)? else { return Ok(None) };
    epoch.genesis().keys_of(&seed).map(Some).context(
        "a ceremony made this epoch's key, and this home lacks its share; run `lattice change join` \
         with that plan, or wait for the next turn",
    )
}

fn of_ceremony(
    home: &Home,
    old: &ValidatorSet,
    made: &Ceremony,
) -> anyhow::Result<Option<Charter>> {
    let epoch = read_genesis(&home.layout.folder.join(&made.folder).join("charter.json"))?;
    let follows = epoch.genesis().follows.as_ref().is_some_and(|it| it.predecessor == old.hash());
    let Some(proposal) = epoch.genesis().proposal().filter(|_| follows) else { return Ok(None) };
    Ok(Some(Charter { keys: keys_in(home, &epoch)?, epoch, proposal, absences: made.absences }))
}

/// Keeps `wanted` up with the operator's last ceremony, or else with the relay chain's turn.
pub async fn find(live: &Live, wanted: &watch::Sender<Option<Arc<Charter>>>) -> Infallible {
    let read = async || {
        let read = || live.at_home(|service, _| service.home.layout.ceremony());
        live.insist("it cannot read its ceremony", read).await
    };
    let turned = watch::Sender::new(None);
    let choose = async {
        loop {
            let made = read().await;
            let open = || {
                let made = made.clone();
                live.at_home(|it, old| {
                    made.map_or(Ok(None), |made| of_ceremony(&it.home, old, &made))
                })
            };
            let own = live.insist("it cannot read its ceremony", open).await.map(Arc::new);
            let mut news = turned.subscribe();
            while read().await == made {
                let now = own.clone().or(news.borrow_and_update().clone());
                let proposal = |it: &Option<Arc<Charter>>| it.as_ref().map(|it| it.proposal);
                wanted.send_if_modified(|old| {
                    proposal(&std::mem::replace(old, now.clone())) != proposal(&now)
                });
                _ = timeout(PAUSE, news.changed()).await;
            }
        }
    };
    tokio::select! {
        never = choose => never,
        never = crate::turning::take_part(live, &turned) => never,
    }
}

/// Has the relay chain show what is `wanted`. It withdraws only what it has endorsed itself.
pub async fn endorse(live: &Live, mut wanted: watch::Receiver<Option<Arc<Charter>>>) -> Infallible {
    let mut endorsed = None;
    loop {
        let (charter, earlier) = (wanted.borrow_and_update().clone(), endorsed);
        endorsed = charter.as_ref().map(|it| it.proposal).or(endorsed);
        let state = || async {
            let Some(endorser) = endorser(live).await? else { return Ok(()) };
            let mut fits = Ok(());
            if let Some(charter) = &charter {
                fits = fit::check(&live.client, &charter.epoch).await;
                if fits.is_ok() {
                    endorser
                        .endorse(&live.client, Some(charter.proposal), charter.absences)
                        .await?;
                    tracing::info!("this validator endorses epoch {}", charter.epoch.epoch());
                    return Ok(());
                }
            }
            if let Some(proposal) = earlier {
                endorser.withdraw_from(&live.client, proposal).await?;
            }
            fits
        };
        let stated = async {
            live.insist("it cannot endorse the next epoch", state).await;
            pending().await
        };
        tokio::select! {
            () = stated => {}
            _ = wanted.changed() => {}
        }
    }
}

async fn endorser(live: &Live) -> anyhow::Result<Option<Endorser>> {
    live.at_home(|service, epoch| {
        let own = service.validators.of(epoch.hash());
        let key =
            own.as_ref().map_or(&service.home.layout.config, |it| &it.seat.config).keys.clone();
        let seat = service.home.key_in(epoch)?;
        Ok(seat
            .map(|(me, seed)| Endorser::new(me, seed.identity(), note_of_endorsing(&key, epoch))))
    })
    .await
}
