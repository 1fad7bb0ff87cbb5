//! Each epoch has its own list of moves. So the operator's last one is filed in all that run.
//!
//! Until then the others cannot call that epoch's validator, which may thus have no quorum. So the move
//! goes to them directly.

use crate::{Place, Service, home::Seat, steward::Live, validators::Validator};
use futures::future::join_all;
use lattice_client::{Client, blocking};
use lattice_protocol::{Change, Location, Member, Signed, ValidatorIndex, ValidatorSet};
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

const PAUSE: Duration = Duration::from_secs(5);
const PATH: &str = "/v1/change/locations";

pub async fn keep_filed(service: Arc<Service>) -> Infallible {
    loop {
        sleep(PAUSE).await;
        let own = service.clone();
        let Ok(asked) = blocking(move || own.home.layout.place()).await else { continue };
        let all = service.validators.all();
        let looks = join_all(all.iter().map(|it| look(&service, it, asked.is_some()))).await;
        let known = all
            .iter()
            .zip(&looks)
            .map(|(it, last)| (it.seat.epoch.inherits_places(), last.as_ref()));
        let moves = all.iter().zip(due(asked.as_ref(), known));
        join_all(moves.filter_map(|(it, wish)| Some(file(&service, &it.seat, wish?)))).await;
        let is_founded_there = |last: &Option<Location>| {
            last.as_ref().is_some_and(|it| it.number == 0 && Some(place_of(it)) == asked)
        };
        if !looks.is_empty() && looks.iter().all(is_founded_there) {
            let own = service.clone();
            let forget = move || {
                let layout = &own.home.layout;
                layout.place().is_ok_and(|it| it == asked).then(|| layout.forget_place())
            };
            _ = blocking(forget).await;
        }
    }
}

fn place_of(location: &Location) -> Place {
    Place { address: location.address.clone(), api: location.api.clone() }
}

/// The move that each epoch lacks. They come oldest first, each with whether a turn made it, and with where
/// it has this operator, if that is known. No backup has the `asked` place, so a move also follows from the
/// epoch before.
fn due<'a>(
    asked: Option<&Place>,
    epochs: impl Iterator<Item = (bool, Option<&'a Location>)>,
) -> Vec<Option<Location>> {
    let mut earlier = None;
    let lacks = |(is_turned, last): (bool, Option<&Location>)| {
        let (inherited, last) = (earlier.take().filter(|_| is_turned), last?);
        earlier = if last.number > 0 { Some(place_of(last)) } else { inherited };
        let Place { address, api } =
            asked.or(earlier.as_ref()).filter(|it| **it != place_of(last))?.clone();
        Some(Location::new(last.validator, last.number + 1, address, api))
    };
    epochs.map(lacks).collect()
}

async fn client_of(Seat { config, epoch, .. }: &Seat) -> Client {
    let (config, epoch) = (config.clone(), epoch.clone());
    blocking(move || config.client(epoch)).await
}

/// Where this validator's epoch has it. Number 0 is the place in the genesis.
async fn look(service: &Arc<Service>, validator: &Validator, has_moved: bool) -> Option<Location> {
    let (home, epoch) = (service.clone(), validator.seat.epoch.clone());
    let (me, _) = blocking(move || home.home.key_in(&epoch)).await.ok()??;
    let own = |all: Vec<Signed<Location>>| {
        all.into_iter().map(|it| it.body).find(|it| it.validator == me)
    };
    let last = match timeout(PAUSE, validator.get(PATH)).await {
        Ok(Ok(all)) => own(all),
        _ if has_moved || validator.seat.epoch.inherits_places() => {
            let client = client_of(&validator.seat).await;
            let ask = async |at| client.get(at, PATH).await.map(own);
            timeout(PAUSE, client.agreed(client.certain(), ask)).await.ok()?.ok()?
        }
        _ => return None,
    };
    let first = validator.seat.epoch.member(me)?;
    last.or(Some(Location::new(me, 0, first.address.clone(), first.api.clone())))
}

async fn file(service: &Arc<Service>, seat: &Seat, wish: Location) {
    let (service, client) = (service.clone(), client_of(seat).await);
    let judge = client.clone();
    let sign = move || {
        let (_, seed) = service.home.key_in(judge.validator_set()).ok()??;
        let is_followed = wish.flaw().is_none() && !judge.lacks_consent(&wish);
        is_followed.then(|| Signed::new(judge.validator_set(), &seed.identity(), wish))
    };
    if let Some(signed) = blocking(sign).await {
        _ = timeout(PAUSE, client.send_change(&Change::Move(signed))).await;
    }
}

/// Tells the service's client of the moves that its own validator knows. To look for them only after a
/// failure would be too late once all have moved.
pub async fn pass_on(live: &Live) -> Infallible {
    loop {
        if let Some(own) = live.service.validators.of(live.epoch().hash())
            && let Ok(all) = own.get(PATH).await
        {
            let client = live.client.clone();
            blocking(move || client.note_locations(all)).await;
        }
        sleep(PAUSE).await;
    }
}

/// Whom a private route to this `member` of an earlier genesis leads to. A new key keeps the address.
pub fn seat_of(member: &Member, epoch: &ValidatorSet) -> Option<ValidatorIndex> {
    let is_there = |at: &_| epoch.member(*at).is_some_and(|it| it.address == member.address);
    epoch.index_of(&member.identity).or_else(|| epoch.thresholds().indices().find(is_there))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(number: u16, host: &str) -> Option<Location> {
        Some(Location::new(3, number, format!("{host}:1"), format!("http://{host}")))
    }

    /// Bugs 4248 and 4254.
    #[test]
    fn a_move_reaches_every_epoch_and_only_a_turn_inherits_it() {
        let due = |asked: Option<Location>, all: &[(bool, Option<Location>)]| {
            due(asked.as_ref().map(place_of).as_ref(), all.iter().map(|it| (it.0, it.1.as_ref())))
        };
        let epochs = [(false, at(0, "a")), (true, at(2, "b")), (true, at(0, "a")), (true, None)];
        assert_eq!(due(at(0, "b"), &epochs), [at(1, "b"), None, at(1, "b"), None]);
        assert_eq!(due(None, &epochs), [None, None, at(1, "b"), None]);
        for later in [(false, at(0, "a")), (true, at(0, "b")), (true, at(1, "c"))] {
            assert_eq!(due(None, &[(false, at(1, "b")), later]), [None, None]);
        }
        let with_a_gap = [(false, at(1, "b")), (true, None), (true, at(0, "c"))];
        assert_eq!(due(None, &with_a_gap), [None, None, None]);
    }

    /// Bug 4255.
    #[test]
    fn a_private_route_follows_a_new_key_and_a_move() {
        let net = lattice_relay::testing::Net::new(4, 0);
        let epoch = net.validator_set.at((0..4).map(|at| (at, (format!("a:{at}"), String::new()))));
        let (own, identity) = (epoch.member(2).unwrap(), net.registrar.public());
        assert_eq!(seat_of(&Member { identity, ..own.clone() }, &epoch), Some(2));
        assert_eq!(seat_of(&Member { address: "a:1".into(), ..own.clone() }, &epoch), Some(2));
        assert_eq!(
            seat_of(&Member { identity, address: "b:2".into(), ..own.clone() }, &epoch),
            None
        );
    }
}
