//! Only the final block at its number makes a post lost. No other answer frees its body.

use crate::{
    archives::{keep_only, three_blocks, write_archive},
    lost_disks::draft,
    repeats::cut_to_seven_bytes,
    stand_in::{Answer, Validators, ZEROS, assert_contested, no, until},
};
use lattice_client::Code;
use lattice_protocol::{Entry, Header, Proof};
use serde_json::{Value, json};

fn header_of(status: &Value) -> Header {
    serde_json::from_value(status["header"].clone()).unwrap()
}

/// Makes `header` the chain's first final block.
fn finalize(validators: &Validators, header: Header) -> Proof {
    let mut net = validators.net();
    net.step(&net.commitments_due());
    net.step(&[Entry::Candidate(Box::new(net.candidate(header)))]);
    let ruled = net.approve(0);
    let proof = net.proof(&ruled, 0);
    keep_only(validators, std::slice::from_ref(&proof));
    proof
}

fn gist((status, body): Answer) -> Value {
    json!([status, body["code"], body["lost_to"]])
}

/// Bug 2020. The standby cannot see the first gateway's block, and either may win.
#[tokio::test]
async fn a_post_is_lost_only_once_its_rival_is_final() {
    for wins in [true, false] {
        let (validators, query) = (Validators::start(4).await, format!("parent={ZEROS}"));
        let (first, standby) = (validators.gateway().await, validators.gateway().await);
        let own = first.patiently(&query, "pay").await.1;
        let rival = standby.patiently(&query, "another").await.1;
        assert_contested(standby.patiently(&query, "pay").await, &rival["id"]);
        // An included block can lapse.
        validators.chain.lock().included = header_of(&rival).tip();
        assert_contested(standby.patiently(&query, "pay").await, &rival["id"]);

        finalize(&validators, header_of(if wins { &own } else { &rival }));
        let answer = standby.patiently(&query, "pay").await;
        if wins {
            assert_eq!(json!([answer.1["id"], answer.1["stage"]]), json!([own["id"], "final"]));
        } else {
            assert_eq!(gist(answer), json!([409, "wrong-parent", rival["id"]]));
        }
    }
}

/// Bug 1622.
#[tokio::test]
async fn a_refusal_by_new_limits_frees_no_body_that_another_gateway_has() {
    let (validators, query) = (Validators::start(4).await, format!("parent={ZEROS}"));
    let (first, standby) = (validators.gateway().await, validators.gateway().await);
    let own = first.patiently(&query, "12345678").await.1;
    cut_to_seven_bytes(&validators, 1);
    assert_eq!(gist(standby.patiently(&query, "12345678").await), json!([413, "too-large", null]));
    // The team keeps its parent, and puts a smaller block there.
    let old = format!("{query}&rules={}", header_of(&own).rules);
    assert_eq!(standby.patiently(&old, "smaller").await.0, 202);
    finalize(&validators, header_of(&own));
    let smaller = standby.patiently(&query, "smaller").await;
    assert_eq!(gist(smaller), json!([409, "wrong-parent", own["id"]]));
    assert_eq!(standby.patiently(&query, "12345678").await.1["stage"], "final");
}

/// Bug 2320.
#[tokio::test]
async fn a_final_body_is_not_called_lost_for_naming_another_head() {
    let (validators, query) = (Validators::start(4).await, format!("parent={ZEROS}"));
    let gateway = validators.gateway().await;
    finalize(&validators, header_of(&gateway.patiently(&query, "pay").await.1));
    let query = format!("{query}&head={}", "1".repeat(64));
    let post = async || Some(gateway.post_as_is(&query, "pay").await).filter(|it| it.0 < 500);
    assert_eq!(gist(until(post).await), json!([422, "wrong-head", null]));
}

/// Bug 2321. The first gateway was given a wrong head, and the standby the right one.
#[tokio::test]
async fn a_parent_that_has_failed_under_one_id_frees_no_body() {
    let (validators, query) = (Validators::start(4).await, format!("parent={ZEROS}"));
    let (gateway, sound) =
        (validators.gateway().await, draft(&validators, validators.chain.lock().included, 8));
    let failed = gateway.patiently(&query, "\0\0\0\0\0\0\0\0").await.1;
    validators.script(|_, path| no(Code::InvalidBlock).filter(|_| path == ["hand-in"]));
    let path = format!("/v1/blocks/{}", failed["id"].as_str().unwrap());
    let refused = async || Some(gateway.get(&path).await.1).filter(|it| it["stage"] == "refused");
    assert!(until(refused).await["lost_to"].is_null());
    let query = format!("parent={}", failed["id"].as_str().unwrap());
    assert_eq!(gist(gateway.patiently(&query, "pay").await), json!([422, "parent-failed", null]));

    finalize(&validators, sound.header.body.clone());
    assert_eq!(gateway.patiently(&query, "pay").await.1["parent"], json!(sound.id()));
}

#[tokio::test]
async fn an_archive_decides_a_post_whose_proof_has_expired() {
    let (validators, _earlier, _archive, proofs) = three_blocks().await;
    keep_only(&validators, &proofs[2..]);
    let copy = tempfile::tempdir().unwrap();
    write_archive(copy.path(), &proofs, ["a", "b", "c"]);
    let (query, winner) = (format!("parent={}", proofs[0].ruling.block), proofs[1].ruling.block);
    let without = validators.gateway().await;
    assert_eq!(without.patiently(&query, "b").await.0, 410);
    let with =
        validators.gateway_with(tempfile::tempdir().unwrap(), None, Some(copy.path().into())).await;
    assert_eq!(with.patiently(&query, "b").await.1["id"], json!(winner));
    assert_eq!(gist(with.patiently(&query, "x").await), json!([409, "wrong-parent", winner]));
}
