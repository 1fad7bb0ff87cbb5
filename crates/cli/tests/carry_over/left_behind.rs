//! A registrar restarts a network that was carried over.

use crate::{
    NEW, OLD, REGISTRAR, SNAPSHOTS,
    history::{register, start_network},
    site::Site,
    start_successor, use_free_ports, verify,
};

/// Bug 1186.
#[test]
#[ignore = "long"]
fn no_new_server_calls_a_block_final_that_was_left_behind() {
    let site = &Site::new();
    let _old = start_network(site, "--validators 4", &[]);
    register(site);
    let submit = || {
        site.run(&format!("old submit {OLD} --key team.key busy bundle --proof made.json"));
        site.run(&format!("new verify {OLD} made.json"))
    };
    let carried = submit();
    site.run(&format!("new change seal {REGISTRAR} change"));
    use_free_ports(site);
    site.run(&format!("new change sign {REGISTRAR} change {SNAPSHOTS}"));
    let _new = start_successor(site, 4);
    site.run(&format!(
        "old chain limits {OLD} --key old/registrar.key busy --fuel 9000000 --from 2"
    ));
    site.run(&format!("old chain resume {OLD} --key old/registrar.key busy"));
    let left = submit();

    let (_gateway, url) = site.gateway("new", NEW);
    for server in [&site.apis("change/genesis.json")[0], &url] {
        assert_eq!(site.json(&format!("{server}/v1/blocks/{left}"))["stage"], "received");
        for route in ["proof", "ruling", "stage"] {
            assert_eq!(site.answer(&format!("{server}/v1/blocks/{left}/{route}")).0, 404);
        }
        assert_eq!(verify(site, &format!("{server}/v1/blocks/{carried}/proof")), carried);
    }
    assert!(site.run(&format!("new status {NEW} {left}")).contains("is received"));
    let own = site.post(&url, "wait=final", "the second");
    assert_eq!(verify(site, &format!("{url}/v1/chains/busy/final/2")), own);
}
