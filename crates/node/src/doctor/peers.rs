//! Whether the other validators can be reached from here, and whether our clocks agree.

use super::{Finding, Grade, Http, TIMEOUT, median, millis};
use crate::Config;
use futures::{StreamExt, stream};
use lattice_net::sockets;
use lattice_protocol::{Digest, Member, ValidatorIndex, ValidatorSet};
use std::{
    collections::BTreeMap,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};
use tokio::time::timeout;

const AT_ONCE: usize = 128;
const ASKED: usize = 31;
/// Voters refuse a relay block that is more than a second ahead of them.
const CLOCK_LIMIT_MS: u64 = 1000;

/// How long each validator that took a connection needed for that.
pub type Calls = BTreeMap<ValidatorIndex, Duration>;

pub async fn call_all(config: &Config, validator_set: &ValidatorSet) -> Calls {
    let call = async |(index, member): (_, &Member)| {
        Some((index, connect(config.peers.get(&index).unwrap_or(&member.address)).await?))
    };
    let members = stream::iter((0..).zip(&validator_set.genesis().validators));
    members.map(call).buffer_unordered(AT_ONCE).filter_map(async |call| call).collect().await
}

pub fn reach(calls: &Calls, validator_set: &ValidatorSet) -> Finding {
    let times: Vec<_> = calls.values().copied().collect();
    let (reached, size, quorum) =
        (times.len(), validator_set.thresholds().size(), validator_set.thresholds().quorum());
    let usual = millis(median(times).unwrap_or_default());
    let found = format!(
        "{reached} of {size} validators take a connection, usually in {usual:.1} ms; a quorum is {quorum}"
    );
    let thin = reached < (quorum + size).div_ceil(2);
    let grade = Grade::of(
        thin || usual * 4.0 > validator_set.params().leader_timeout_ms.into(),
        reached < quorum,
    );
    let advice =
        "check the firewall and the route; validators that have moved must run `lattice move`";
    Finding::new("peers", grade, found, advice)
}

async fn connect(address: &str) -> Option<Duration> {
    let began = Instant::now();
    timeout(TIMEOUT, sockets::connect(address)).await.ok()?.ok().map(|_| began.elapsed())
}

pub fn some_urls(validator_set: &ValidatorSet) -> impl Iterator<Item = (ValidatorIndex, &str)> {
    let asked = validator_set.thresholds().draw(&Digest(rand::random()), ASKED).into_iter();
    asked.filter_map(|index| Some((index, validator_set.member(index)?.api.trim_end_matches('/'))))
}

pub async fn clock(validator_set: &ValidatorSet, http: &Http) -> Finding {
    let advice = "keep the clock with NTP, for instance with chrony";
    let offsets = some_urls(validator_set).map(|(_, url)| offset_ms(http, url));
    let offsets = futures::future::join_all(offsets).await;
    let offsets: Vec<_> = offsets.into_iter().flatten().collect();
    let answers = offsets.len();
    let Some(offset) = median(offsets).filter(|_| answers > 1) else {
        let found = "too few validators' APIs answer to compare clocks".into();
        return Finding::new("clock", Grade::Warn, found, "`lattice status` names the silent ones");
    };
    let (ms, side) = (offset.unsigned_abs(), if offset < 0 { "behind" } else { "ahead of" });
    let found = match ms {
        0 => format!("it agrees with the median of {answers} validators"),
        _ => format!("it is at least {ms} ms {side} the median of {answers} validators"),
    };
    Finding::new("clock", Grade::of(ms > CLOCK_LIMIT_MS / 4, ms > CLOCK_LIMIT_MS), found, advice)
}

/// The least by which our clock can differ from theirs, so that a slow answer accuses nobody.
async fn offset_ms(http: &Http, url: &str) -> Option<i64> {
    let now_ms = || Some(SystemTime::now().duration_since(UNIX_EPOCH).ok()?.as_millis() as i64);
    let before = now_ms()?;
    let theirs = i64::try_from(http.status(url).await?.validator?.clock_ms).ok()?;
    Some(theirs.max(before).min(now_ms()?) - theirs)
}
