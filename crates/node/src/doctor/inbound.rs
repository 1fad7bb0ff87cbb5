//! Whether validators and clients find this validator at its addresses in the genesis.

use super::{
    Finding, Grade, Http, own_url,
    peers::{Calls, some_urls},
};
use crate::Config;
use lattice_http::wire::{GENESIS_HEADER, ValidatorStatus};
use lattice_protocol::{MAX_BUNDLE_BYTES, Member, ValidatorIndex, ValidatorSet};

/// There is nothing to find unless the validator runs, which the check of its votes tells.
pub async fn examine(
    config: &Config,
    validator_set: &ValidatorSet,
    me: ValidatorIndex,
    calls: &Calls,
    [local, http]: [&Http; 2],
) -> Vec<Finding> {
    let own_status = async |http: &Http, url: &str| -> Option<ValidatorStatus> {
        let status = http.status(url.trim_end_matches('/')).await?;
        status.validator.filter(|it| it.index == me && status.genesis == Some(validator_set.hash()))
    };
    let Member { address, api, .. } = &validator_set.genesis().validators[usize::from(me)];
    let Some(own) = own_status(local, &own_url(config)).await else { return Vec::new() };
    let (from_here, [yes, no]) =
        tokio::join!(own_status(http, api), callers(validator_set, me, http));
    let way_in = if from_here.is_some() && no > yes {
        let found =
            format!("it answers at {api} from here, but not to {no} of {} validators", yes + no);
        Finding::new("api", Grade::Fail, found, "open that port in the firewall and the NAT")
    } else if from_here.is_some() {
        largest_bundle(api, http).await
    } else if yes > no {
        let found =
            format!("it answers at {api} to {yes} of {} validators, but not from here", yes + no);
        Finding::new("api", Grade::Warn, found, "try a body of 10 MiB from another machine")
    } else if api.starts_with("https://")
        && let Err(error) = http.0.get(api).send().await
    {
        let found = format!("clients call {api}, and get {}", lattice_client::Error::from(error));
        let advice =
            "check `api` and `[tls]`, or the proxy, and that the certificate names that host";
        Finding::new("api", Grade::Fail, found, advice)
    } else {
        let found =
            format!("clients call {api}, but it answers only at {}", config.url(config.api));
        let advice =
            "set `api` to an address that they reach, or have a proxy or the NAT pass them on";
        Finding::new("api", Grade::Fail, found, advice)
    };
    vec![mesh(address, me, calls, own.peers), way_in]
}

/// How many of some other validators reach this one's API, and how many do not.
async fn callers(validator_set: &ValidatorSet, me: ValidatorIndex, http: &Http) -> [usize; 2] {
    let path = &format!("/v1/doctor/reaches/{me}");
    let others = some_urls(validator_set).filter(|(index, _)| *index != me);
    let said = futures::future::join_all(others.map(|(_, url)| http.json(url, path))).await;
    [true, false].map(|word| said.iter().filter(|it| **it == Some(word)).count())
}

/// The validator refuses this hand-in for its missing header, but a proxy may for its size.
async fn largest_bundle(api: &str, http: &Http) -> Finding {
    let request = http.0.post(format!("{}/v1/hand-in", api.trim_end_matches('/')));
    let (grade, found) = match request.body(vec![0; MAX_BUNDLE_BYTES as usize]).send().await {
        Ok(answer) if answer.headers().contains_key(GENESIS_HEADER) => {
            (Grade::Ok, format!("it answers at {api}, as seen from this machine"))
        }
        Ok(answer) => {
            (Grade::Fail, format!("the proxy at {api} answers 10 MiB with {}", answer.status()))
        }
        Err(_) => (Grade::Warn, format!("{api} gives no answer to 10 MiB")),
    };
    Finding::new("api", grade, found, "let bodies of 10 MiB through, as deploy/nginx.conf does")
}

/// Of two validators, the one with the lower index makes the connection. So peers beyond those that
/// this one can call show that its port is open from outside, which no call from here can show.
fn mesh(address: &str, me: ValidatorIndex, calls: &Calls, peers: usize) -> Finding {
    let (is_open, callers) = (calls.contains_key(&me), calls.range(..me).count());
    let called_in = peers.saturating_sub(calls.range(me + 1..).count());
    let takes = if is_open { "takes a" } else { "takes no" };
    let found = format!(
        "{address} {takes} connection from here, and {called_in} of the {} running validators \
         that must call it are connected",
        callers.max(called_in)
    );
    let is_amiss = !is_open || called_in < callers;
    let advice = "open that port in the firewall and the NAT, and have it lead to `listen`";
    Finding::new("listen", Grade::of(is_amiss, is_amiss && called_in == 0), found, advice)
}

/// Bug 240.
#[cfg(test)]
#[test]
fn a_port_that_is_open_only_from_inside_fails_and_one_that_is_open_only_from_outside_does_not() {
    let grade = |reached: &[ValidatorIndex], peers| {
        let calls = reached.iter().map(|&index| (index, Default::default())).collect();
        mesh("host:1", 2, &calls, peers).grade
    };
    assert_eq!(grade(&[0, 1, 2, 3], 3), Grade::Ok);
    assert_eq!(grade(&[0, 1, 2, 3], 1), Grade::Fail, "a firewall");
    assert_eq!(grade(&[0, 1, 3], 3), Grade::Warn, "a NAT that does not turn calls back");
    assert_eq!(grade(&[2, 3], 1), Grade::Ok, "its callers are down");
}
