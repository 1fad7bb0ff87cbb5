//! A migration of a network that keeps everything only for seconds.

use crate::{NEW, OLD, common::eventually, migrate, register, site::Site, start_network, verify};

#[test]
#[ignore = "long"]
fn a_chain_goes_on_from_a_tip_whose_proof_has_expired_and_an_operator_may_be_absent() {
    let site = &Site::new();
    let old = start_network(site, "--validators 4 --retention-ms 10000", &[(3, "false-dispute")]);
    register(site);
    let api = &site.apis("old/genesis.json")[0];
    site.run(&format!("old submit {OLD} --key team.key busy bundle"));
    let first = site.json(&format!("{api}/v1/chains/busy"))["final"]["id"].take();
    // An accusation counts only if it comes before its block is final.
    eventually("the accuser is disabled", || {
        site.run(&format!("old submit {OLD} --key team.key idle bundle"));
        site.json(&format!("{api}/v1/offences"))[0]["offence"]["evidence"].get("votes").cloned()
    });
    eventually("the proof has expired", || {
        (site.answer(&format!("{api}/v1/chains/busy/final/1")).0 == 410).then_some(())
    });
    // One operator never comes.
    let _validators = migrate(site, old, 3);

    let (_gateway, url) = site.gateway("new", NEW);
    let id = site.post(&url, "wait=final", "the second");
    assert_eq!(verify(site, &format!("{url}/v1/chains/busy/final/2?wait_ms=25000")), id);
    // An expired proof stays on disk until its whole file has expired.
    let expired = format!("{url}/v1/chains/busy/final/1");
    if site.answer(&expired).0 != 410 {
        assert_eq!(verify(site, &expired).trim(), first);
    }
    let api = &site.apis("old/genesis.json")[0];
    site.write("offences.json", site.json(&format!("{api}/v1/offences")));
    assert!(
        site.run(&format!("new verify {NEW} --offences offences.json")).contains("validator 3")
    );
}

/// Bug 1550.
#[test]
#[ignore = "long"]
fn a_chain_whose_tip_has_no_proof_goes_on_under_rules_with_messages() {
    let site = &Site::new();
    let old = start_network(site, "--validators 4 --retention-ms 10000", &[]);
    register(site);
    let (api, chains) = (&site.apis("old/genesis.json")[0], ["busy", "idle"]);
    for chain in chains {
        site.run(&format!("old submit {OLD} --key team.key {chain} bundle"));
    }
    eventually("the proofs have expired", || {
        (site.answer(&format!("{api}/v1/chains/idle/final/1")).0 == 410).then_some(())
    });
    let height = || site.json(&format!("{api}/v1/status"))["height"].as_u64().unwrap();
    let covered = height() + 80;
    eventually("snapshots cover the blocks", || (height() > covered).then_some(()));
    drop(old);
    for index in 0..4 {
        std::fs::remove_dir_all(site.path(&format!("old/validators/{index}/data/archive")))
            .unwrap();
    }
    let _validators = migrate(site, Vec::new(), 4);
    site.apis("old/genesis.json").iter().for_each(|it| drop(site.answer(&format!("{it}/readyz"))));
    assert_eq!(site.answer(&format!("{api}/v1/chains/busy/final/1")).0, 410);
    let rules = format!("{}/chains/postman/postman.wat", crate::site::ROOT);
    std::fs::copy(rules, site.path("postman.wat")).unwrap();
    for chain in chains {
        site.run(&format!("new chain upgrade {NEW} --key team.key {chain} postman.wat"));
    }

    let (body, (_gateway, url)) = ("S\x04busy\x02\0\0\0hi", site.gateway("new", NEW));
    assert_eq!(site.answer(&format!("{url}/v1/chains/busy/final/1")).0, 410);
    site.write("body", body);
    site.run(&format!("new submit {NEW} --key team.key idle body --senders busy"));
    assert_eq!(site.answer(&format!("{url}/v1/chains/busy/outbox/idle")).1, "");
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let post = |route: &str, body: &[u8]| {
        let post = || http.post(format!("{url}/v1/chains/busy/{route}")).body(body.to_vec()).send();
        let answer = eventually(route, || {
            post().ok().filter(|it| !it.headers().contains_key("retry-after"))
        });
        assert!(answer.status().is_success(), "{route}: {:?}", answer.text());
        answer.bytes().unwrap()
    };
    let tip = site.json(&format!("{url}/v1/chains/busy"))["final"]["id"].take();
    let parent = format!("parent={}", tip.as_str().unwrap());
    let prepared = post(&format!("prepare?{parent}"), body.as_bytes());
    post(&format!("blocks?{parent}&wait=final"), &prepared);
    verify(site, &format!("{url}/v1/chains/busy/final/2?wait_ms=25000"));
}
