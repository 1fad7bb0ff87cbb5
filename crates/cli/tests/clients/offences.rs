//! What a client sees of an attack.

use crate::{
    devnet::{Devnet, text, until},
    logs,
    web::get,
};
use serde_json::Value;

const ATTACK: &str = r#"
name = "offences"
seed = 1
duration_s = 150
validators = 7

[[chains]]
count = 1
interval_ms = 1000
phase = "spread"
bundle_bytes = [1000, 2000]
cost_ms = [1, 1]
producer = "invalid"
misbehave_share = 1.0

[[adversaries]]
count = 2
from_s = 0
behaviours = ["back-invalid"]
"#;

#[test]
fn an_invalid_block_leaves_evidence_and_no_finality_proof() {
    let net = Devnet::playing(ATTACK);
    let server = net.validator(0);
    let mut offences = until("the backers are caught", || {
        Some(get(server, "/v1/offences").json()).filter(|all| all[1]["proof"].is_object())
    });
    let file = |value: &Value| net.file("evidence", value.to_string().as_bytes());
    assert_eq!(net.prints(&["verify", "--offences", &file(&offences)]).lines().count(), 2);
    let disabled = get(server, "/v1/status").json()["disabled"].as_array().unwrap().clone();
    assert!(disabled.len() == 2 && disabled.contains(&offences[0]["offence"]["validator"]));

    let id = text(&offences[0]["offence"]["block"]).to_string();
    assert_eq!(get(server, &format!("/v1/blocks/{id}")).json()["stage"], "invalid");
    get(server, &format!("/v1/blocks/{id}/proof")).problem(404, "Invalid");
    let ruling = get(server, &format!("/v1/blocks/{id}/ruling")).json();
    net.refuses(&["verify", &file(&ruling)], "not final");
    let disputes = get(server, "/v1/disputes").json();
    assert!(disputes[0]["id"] == *id && disputes[0]["outcome"] == "invalid", "{disputes}");
    // The default log has a block's dispute, and nothing that happens to every block.
    logs::one_log_tells(&net, &id, &["disputed", "invalid"]);
    assert!(!logs::stories(&net, &id).concat().iter().any(|line| line == "included"));

    let innocent = (0..7).find(|index| !disabled.contains(&Value::from(*index))).unwrap();
    offences[0]["offence"]["validator"] = innocent.into();
    net.refuses(&["verify", "--offences", &file(&offences[0])], "does not hold");
}
