//! `/openapi.json`, against the servers that give it.

use crate::{
    devnet::{Devnet, text},
    web::{Answer, Events, ended, get, http, patiently, post},
};
use serde_json::{Value, json};

/// The answer must be one that `operation` lists, and fit its schema.
fn check(document: &Value, operation: &Value, answer: &Answer, path: &str) {
    let listed = &operation["responses"];
    let response = match answer.status {
        ..400 => &listed[answer.status.to_string()],
        _ => &listed["default"],
    };
    let kind = answer.headers["content-type"].to_str().unwrap().split(';').next().unwrap();
    let mut schema = response["content"][kind]["schema"].clone();
    assert!(schema.is_object(), "{path} gave {} {kind}, which is not listed", answer.status);
    if kind.ends_with("json") {
        schema["components"] = document["components"].clone();
        let body = serde_json::from_slice(&answer.body).unwrap();
        let verdict = jsonschema::validator_for(&schema).unwrap().validate(&body);
        verdict.unwrap_or_else(|error| panic!("{path}: {error} at {}", error.instance_path));
    }
}

fn references(value: &Value) -> Vec<&str> {
    match value {
        Value::Object(members) => {
            let own = members.get("$ref").and_then(Value::as_str);
            own.into_iter().chain(members.values().flat_map(references)).collect()
        }
        Value::Array(items) => items.iter().flat_map(references).collect(),
        _ => Vec::new(),
    }
}

pub fn the_document_describes_the_servers(net: &Devnet, chain: &str) {
    let gateway = net.gateway(chain);
    let posted = post(gateway, chain, "wait=final", b"described");
    let block: Value = serde_json::from_slice(&posted.body).unwrap();
    let document = get(gateway, "/openapi.json").json();
    let operation = &document["paths"]["/v1/chains/{name}/blocks"]["post"];
    let failed = post(gateway, chain, &format!("wait=final&head={}", text(&block["id"])), b"x");
    [posted, failed].iter().for_each(|answer| check(&document, operation, answer, "the post"));

    for server in [gateway, net.validator(2)] {
        assert_eq!(ended(server, &block)["stage"], "final");
        let document = get(server, "/openapi.json").json();
        for reference in references(&document) {
            assert!(document.pointer(&reference[1..]).is_some(), "{reference} is missing");
        }
        let paths = document["paths"].as_object().unwrap();
        assert!(paths.len() >= 14);
        for (template, item) in paths {
            let path = template.replace("{id}", text(&block["id"])).replace("{name}", chain);
            let path =
                path.replace("{number}", "1").replace("{height}", "1").replace("{to}", chain);
            let path = path.replace("/headers", "/headers?from=1").replace("{index}", "0");
            let named = format!("/barred?chain={chain}&block={}", text(&block["id"]));
            let path = path.replace("/barred", &named).replace("{root}", text(&block["id"]));
            let path =
                path.replace("{key}", text(&block["id"])).replace("{digest}", text(&block["id"]));
            if path.ends_with("/events") {
                assert!(
                    item["get"]["responses"]["200"]["content"]["text/event-stream"].is_object()
                );
                Events::open(server, &path, None);
                continue;
            }
            if let Some(operation) = item.get("post") {
                let answer = patiently(http().post(format!("{server}{path}")));
                assert_eq!(answer.status, 400, "{path}");
                check(&document, operation, &answer, &path);
            }
            if item.get("get").is_some() {
                let answer = get(server, &path);
                let expected = match &**template {
                    "/v1/admission" => 400,
                    // Only the block's backers have one, if somebody has waited for it.
                    "/v1/blocks/{id}/quick-proof" if answer.status != 200 => 404,
                    "/v1/mailboxes/{root}" | "/v1/chains/{name}/arrived" => 410,
                    "/v1/untaken/{name}" | "/v1/untaken/{name}/copy" => 410,
                    "/v1/chains/{name}/untaken/{to}" | "/v1/change/estate/{key}" => 410,
                    "/v1/turn/parts/{digest}" => 410,
                    _ => 200,
                };
                assert_eq!(answer.status, expected, "{path}");
                check(&document, &item["get"], &answer, &path);
            }
        }
        let status = get(server, "/v1/status").json();
        assert!(status["height"].is_u64() && status["lag_s"].is_number(), "{status}");
        assert!(status["synced"].is_boolean() && status["disabled"] == json!([]), "{status}");
        let metrics = String::from_utf8(get(server, "/metrics").bytes()).unwrap();
        let mut samples = metrics.lines().filter(|line| !line.starts_with('#'));
        assert!(samples.clone().count() > 12);
        assert!(samples.all(|line| line.rsplit(' ').next().unwrap().parse::<f64>().is_ok()));
    }
}
