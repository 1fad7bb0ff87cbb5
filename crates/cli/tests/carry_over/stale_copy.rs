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

#[test]
#[ignore = "long"]
fn one_owners_orders_do_not_hold_up_the_signing() {
    let site = &Site::new();
    let _old = start_network(site, "--validators 4", &[]);
    register(site);
    site.run(&format!("new change seal {REGISTRAR} change"));
    use_free_ports(site);
    let keys = ["a", "b"].map(|name| site.run(&format!("old keygen {name}.key")));
    let order = |at: usize| {
        site.run(&format!("old chain producers {OLD} --key team.key busy {}", keys[at % 2]));
    };
    let signed = std::thread::scope(|scope| {
        let sign = scope
            .spawn(|| site.attempt(&format!("new change sign {REGISTRAR} change {SNAPSHOTS}")));
        (0..).take_while(|_| !sign.is_finished()).for_each(order);
        sign.join().unwrap()
    });
    assert!(signed.unwrap().contains("the owners of busy"));
}
