//! Bug 1016. Whoever supplies the old data must not choose which of an owner's orders count.

use crate::{
    OLD, REGISTRAR, SNAPSHOTS, acceptance,
    history::{register, start_network},
    site::Site,
    use_free_ports,
};
use std::process::Command;

#[test]
#[ignore = "long"]
fn a_carry_over_leaves_no_order_of_an_owner_behind() {
    let site = &Site::new();
    let copy = |from, to| {
        let copied = Command::new("cp").arg("-r").args([from, to].map(|it| site.path(it))).status();
        assert!(copied.unwrap().success());
    };
    let _old = start_network(site, "--validators 4", &[]);
    register(site);
    site.run(&format!("new change seal {REGISTRAR} change"));
    use_free_ports(site);
    copy("change", "early");
    site.run(&format!("new change sign {REGISTRAR} early {SNAPSHOTS}"));
    copy("old/validators/0/data", "stale");

    let key = site.run("old keygen next.key");
    site.run(&format!("old chain producers {OLD} --key team.key busy {key}"));
    site.refuses(&format!("new change sign {REGISTRAR} change --data stale"), "the owners of busy");
    site.run(&format!("new change sign {REGISTRAR} change {SNAPSHOTS}"));
    assert!(site.read("change/genesis.json").unwrap().to_string().contains(&key));

    // After the signing, an owner must not be able to stop the carry-over.
    assert!(site.run(&acceptance("early", "new/0", 0)).contains("the owners of busy"));
    assert!(!site.run(&acceptance("change", "new/1", 1)).contains("the owners of"));
}
