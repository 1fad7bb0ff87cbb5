//! A payments chain and encrypted keys, from files that the first release wrote.

use crate::{
    NEW, OLD, migrate,
    site::{ROOT, Site},
    start_network,
};
use lattice_payments::{Gateway, Store, wallet};
use lattice_protocol::{Seed, SigningKey};
use std::{fs, os::unix::fs::PermissionsExt};

/// Alice has 100, and `block` gives Bob 30 of them. That block is written down beside the ledger.
fn with_old_files() -> Site {
    let site = Site::new();
    for file in fs::read_dir(format!("{ROOT}/golden/release-1/team")).unwrap().map(Result::unwrap) {
        let copy = site.path(file.file_name().to_str().unwrap());
        fs::copy(file.path(), &copy).unwrap();
        fs::set_permissions(copy, fs::Permissions::from_mode(0o600)).unwrap();
    }
    site
}

#[test]
fn a_teams_ledger_and_keys_of_the_first_release_open() {
    let site = with_old_files();
    let seed: Seed = lattice_node::keyfile::read(&site.path("locked.key"), Some("sesame")).unwrap();
    let public = fs::read_to_string(site.path("locked.public")).unwrap();
    assert_eq!(SigningKey::new(&seed).public().to_string(), public.trim());

    let bob = wallet::address(&wallet::load(&site.path("bob.key")).unwrap());
    let ledgers = Store::open(&site.path("payments.ledger")).unwrap().possible_ledgers().unwrap();
    assert_eq!(Vec::from_iter(ledgers.iter().map(|it| it.account(&bob).balance)), [30, 0]);
    let head = fs::read_to_string(site.path("head")).unwrap();
    assert_eq!(hex::encode(ledgers[1].head()), head.trim());
}

#[test]
#[ignore = "long"]
fn a_payments_chain_goes_on_under_its_old_rules_with_its_old_ledger() {
    let site = &with_old_files();
    let old = start_network(site, "--validators 4", &[]);
    let (key, head) = (site.run("old keygen team.key"), fs::read_to_string(site.path("head")));
    let terms = format!("--producer {key} --first-head {}", head.unwrap());
    site.run(&format!("old chain register {OLD} --key old/registrar.key busy rules.wasm {terms}"));
    site.run(&format!("old submit {OLD} --key team.key busy block"));
    let _new = migrate(site, old, 4);
    let (_gateway, url) = site.gateway("new", NEW);
    site.answer(&format!("{url}/readyz"));

    let [alice, bob] = ["alice.key", "bob.key"].map(|it| wallet::load(&site.path(it)).unwrap());
    let (bob, gateway) = (wallet::address(&bob), Gateway::new(&url, "busy", None));
    let mut store = Store::open(&site.path("payments.ledger")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        for news in gateway.news(&store).await.unwrap() {
            store.follow(&news).unwrap();
        }
        let bundle = store.ledger().bundle(vec![store.ledger().sign(&alice, bob, 5)]);
        let head = store.write_down(&bundle).unwrap().unwrap().head();
        gateway.finalize(&gateway.tip().await.unwrap(), head, bundle.clone()).await.unwrap();
        store.accept(&bundle).unwrap();
    });
    assert_eq!(store.ledger().account(&bob).balance, 35);
}
