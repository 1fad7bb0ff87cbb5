//! Each epoch has its own list of moves. So the operator's last one is filed in all that run.

use crate::{Place, Service, validators::Validator};
use lattice_client::{Client, blocking};
use lattice_protocol::{Change, Location, Signed};
use std::{convert::Infallible, sync::Arc, time::Duration};

const PAUSE: Duration = Duration::from_secs(5);

pub async fn keep_filed(service: Arc<Service>) -> Infallible {
    loop {
        tokio::time::sleep(PAUSE).await;
        let own = service.clone();
        let Ok(Some(place)) = blocking(move || own.home.layout.place()).await else { continue };
        let (mut is_founded_there, own) = (true, service.clone());
        for validator in service.validators.all() {
            is_founded_there &= file(&service, &validator, place.clone()).await == Some(true);
        }
        if is_founded_there && !service.validators.all().is_empty() {
            let forget = move || {
                own.home
                    .layout
                    .place()
                    .is_ok_and(|it| it == Some(place))
                    .then(|| own.home.layout.forget_place())
            };
            _ = blocking(forget).await;
        }
    }
}

/// Tells whether the epoch's genesis has that place, and no move leads away from it.
async fn file(service: &Arc<Service>, validator: &Validator, place: Place) -> Option<bool> {
    let all: Vec<Signed<Location>> = validator.get("/v1/change/locations").await.ok()?;
    let (service, epoch) = (service.clone(), validator.seat.epoch.clone());
    let sign = move || {
        let (me, seed) = service.home.key_in(&epoch).ok()??;
        let first =
            epoch.member(me).map(|it| Location::new(me, 0, it.address.clone(), it.api.clone()));
        let last = all.into_iter().map(|it| it.body).find(|it| it.validator == me).or(first)?;
        let wish = Location::new(me, last.number + 1, place.address, place.api);
        let is_there = (&last.address, &last.api) == (&wish.address, &wish.api);
        let is_due =
            !is_there && wish.flaw().is_none() && !Client::new(epoch.clone()).lacks_consent(&wish);
        Some((
            is_there && last.number == 0,
            is_due.then(|| Signed::new(&epoch, &seed.identity(), wish)),
        ))
    };
    let (is_founded_there, due) = blocking(sign).await?;
    if let Some(signed) = due {
        _ = validator.send_change(&Change::Move(signed)).await;
    }
    Some(is_founded_there)
}
