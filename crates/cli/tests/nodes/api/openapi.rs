//! The OpenAPI document, against the node that serves it.

use std::collections::BTreeSet;

use marrowgate_client::api::{JsonTransaction, TxStatus};
use serde_json::{Value, json};

use super::harness::{call, endless, http_client, pay, plan};
use crate::support::Network;

const JSON: &str = "application/json";

/// Forbids undocumented fields, except where a schema is one part of an `allOf`.
fn tighten(schema: &mut Value) {
    if schema["properties"].is_object() {
        schema["additionalProperties"] = false.into();
    }
}

#[track_caller]
fn assert_conforms(document: &Value, content: &Value, value: &Value) {
    let schema = json!({ "allOf": [content["schema"]], "components": document["components"] });
    let validator = jsonschema::draft202012::new(&schema).unwrap();
    let errors: Vec<_> = validator.iter_errors(value).map(|error| error.to_string()).collect();
    assert!(content["schema"].is_object() && errors.is_empty(), "{value}: {errors:?}");
}

#[tokio::test]
async fn every_documented_route_answers_as_documented() {
    let net = Network::start(&plan(1, 0));
    let contract = net.deploy_load().await;
    let counted = net.send(call(contract, "count", vec![], 1_000)).await;
    let failed = net.begin(call(contract, "missing", vec![], 1_000), TxStatus::Failed).await;
    let running = net.begin(endless(contract), TxStatus::Running).await;
    let waiting = net.begin(call(contract, "count", vec![], 1_000), TxStatus::Waiting).await;
    let height = net.send(pay(contract, 1)).await.ended_height.unwrap();
    let sent = [
        net.sign_with_nonce(0, pay(contract, 1)),
        net.sign_with_nonce(1, pay(contract, u128::MAX)),
    ];
    let sent: Vec<_> = sent.iter().map(JsonTransaction::from).collect();

    let mut document = net.http("/openapi.json", None).await.1;
    assert_eq!(document["openapi"], "3.1.0");
    for (name, schema) in document["components"]["schemas"].as_object_mut().unwrap() {
        if !["Problem", "BlockSummary", "BlockOutcomes"].contains(&name.as_str()) {
            tighten(schema);
        }
    }
    let mut operations = BTreeSet::new();
    for (route, item) in document["paths"].as_object().unwrap() {
        let (method, operation) = item.as_object().unwrap().iter().next().unwrap();
        assert!(operations.insert(operation["operationId"].to_string()), "{route}");
        let address = if route.contains("/contracts/") {
            contract
        } else if route.ends_with("/keys") {
            marrowgate_types::Address::of_member(contract, 1)
        } else {
            counted.sender
        };
        let body = (method == "post").then(|| match route.rsplit('/').next().unwrap() {
            "transactions" => json!(sent),
            "outcomes" => json!({ "ids": [counted.id, waiting.id, "0".repeat(64)] }),
            "balances" => json!({ "addresses": [contract] }),
            "basis" => json!({
                "sender": counted.sender,
                "action": { "type": "stop", "contract": contract, "computation": running.id },
            }),
            "view" => json!({ "method": "counter" }),
            "simulate" => json!({ "method": "count", "args": {}, "tip": "1" }),
            _ => panic!("this test has no request for {route}"),
        });
        if let Some(body) = &body {
            assert_conforms(&document, &operation["requestBody"]["content"][JSON], body);
        }
        for info in [&counted, &failed, &running, &waiting] {
            let path = route
                .replace("{address}", &address.to_string())
                .replace("{token}", &contract.to_string())
                .replace("{height}", &height.to_string())
                .replace("{id}", &info.id.to_string())
                .replace("{upgrade}", "0")
                .replace("{nonce}", &info.nonce.to_string());
            let content = &operation["responses"]["200"]["content"];
            if content[JSON].is_object() {
                let (status, reply) = net.http(&path, body.as_ref().map(Value::to_string)).await;
                assert_eq!(status, 200, "{path}: {reply}");
                assert_conforms(&document, &content[JSON], &reply);
            } else {
                check_other(&net, &document, &path, content).await;
            }
        }
        if route.contains('{') {
            let (_, refusal) = net.http(route, body.map(|body| body.to_string())).await;
            assert_conforms(
                &document,
                &operation["responses"]["default"]["content"][JSON],
                &refusal,
            );
        }
    }
    assert!(operations.len() >= 22);
}

/// Checks a reply's media type, and an event stream's first events.
async fn check_other(net: &Network, document: &Value, path: &str, content: &Value) {
    let request = http_client().get(format!("{}{path}", net.client.url()));
    let mut response = request.header("last-event-id", "0").send().await.unwrap();
    let media_type = response.headers()["content-type"].to_str().unwrap().to_owned();
    let documented = &content[media_type.split(';').next().unwrap()];
    assert!(response.status().is_success() && documented.is_object(), "{path}: {media_type}");
    if media_type == "text/event-stream" {
        let mut text = String::new();
        while !text.contains("id: 3.") {
            text.push_str(str::from_utf8(&response.chunk().await.unwrap().unwrap()).unwrap());
        }
        let whole = &text[..text.find("id: 3.").unwrap()];
        for event in whole.lines().filter_map(|line| line.strip_prefix("data: ")) {
            assert_conforms(document, documented, &event.parse().unwrap());
        }
    }
}
