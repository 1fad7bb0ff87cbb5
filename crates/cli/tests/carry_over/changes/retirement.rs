//! A change of the registrar and the settings, on a network that keeps everything only for seconds.

use super::{FIRST, join, network, wait_until_settled};
use crate::{common::eventually, site::Site};
use std::collections::BTreeSet;

#[test]
#[ignore = "long"]
fn the_registrar_and_a_setting_change_and_the_old_validators_end_and_free_their_disks() {
    let site = &Site::new();
    let mut old = network(site, 10_000);
    let registrar = site.run("new keygen heir.key");
    let plan = site.run(&format!(
        "new ceremony plan --folder shared --follows genesis.json --registrar {registrar} \
         --max-fuel 2000000000 0.card 1.card 2.card 3.card"
    ));
    site.write("bundle", "a bundle");
    site.run(&format!("new submit {FIRST} --key team.key busy bundle"));
    let _new = ["0", "1", "2", "3"].map(|name| {
        let line = join(&plan, name, 2, &format!("--config {name}/config.toml --data {name}/data"));
        site.start(&format!("second-{name}"), &line)
    });
    let status = wait_until_settled(site, 2);
    let [first, second] = [0, 1].map(|epoch| status[epoch]["genesis"].as_str().unwrap());
    let mark = format!("retired.{first}.json");
    site.run(&format!("new change status {FIRST} --save saved.json"));
    site.refuses(&format!("new change status {FIRST} --save genesis.json"), "cannot create");

    for (name, validator) in old.iter_mut().enumerate() {
        assert!(eventually("it has ended", || validator.0.try_wait().unwrap()).success());
        site.run(&format!("new validator --config {name}/config.toml"));
        // Bug 742. The next epoch's data is on the same disk.
        let names = std::fs::read_dir(site.path(&format!("{name}/data"))).unwrap();
        let names = names.map(|it| it.unwrap().file_name().into_string().unwrap());
        let left = BTreeSet::from_iter(
            names.filter(|it| !it.starts_with('.') && !it.starts_with("belongs-to")),
        );
        assert_eq!(left, [format!("data-{second:.8}"), mark.clone()].into());
    }
    site.write("proof.json", &site.read(&format!("0/data/{mark}")).unwrap()["tips"]["busy"]);
    site.run(&format!("new verify {FIRST} proof.json"));

    let register = |key, fuel| {
        let terms = format!("--producer {registrar} --fuel {fuel}");
        format!("new chain register --genesis saved.json --key {key} other rules.wat {terms}")
    };
    site.refuses(&register("registrar.key", 1_000_000_u64), "registrar");
    site.refuses(&register("heir.key", 3_000_000_000), "fuel");
    site.run(&register("heir.key", 1_000_000));
    site.run("new submit --genesis saved.json --key team.key busy bundle --proof proof.json");
    site.run(&format!("new verify {FIRST} proof.json"));
}
