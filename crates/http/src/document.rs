//! What every route of the OpenAPI document has in common.

use serde_json::{Value, json};
use utoipa::openapi::{self, Content, OpenApi, Ref, RefOr};

/// The document as it is served. It says once for all routes that any other reply is a `Problem`.
pub(super) fn finish(mut document: OpenApi) -> Value {
    let content = Content::new(Some(Ref::from_schema_name("Problem")));
    let refusal = openapi::Response::builder()
        .description("A refusal, with its cause and remedy.")
        .content("application/json", content)
        .build();
    for item in document.paths.paths.values_mut() {
        for operation in [&mut item.get, &mut item.post].into_iter().flatten() {
            // OpenAPI demands a description of each response, and the summary says what it is.
            for response in operation.responses.responses.values_mut() {
                if let RefOr::T(response) = response
                    && response.description.is_empty()
                {
                    response.description = operation.summary.clone().unwrap_or_default();
                }
            }
            operation.responses.responses.insert("default".into(), refusal.clone().into());
        }
    }
    let mut document = json!(document);
    count_tuples(&mut document);
    document
}

/// Gives each tuple its length in place of `"items": false`, which generators of clients cannot read.
fn count_tuples(schema: &mut Value) {
    match schema {
        Value::Array(parts) => parts.iter_mut().for_each(count_tuples),
        Value::Object(fields) => {
            if let Some(length) = fields.get("prefixItems").and_then(Value::as_array).map(Vec::len)
            {
                fields.remove("items");
                fields.extend(["minItems", "maxItems"].map(|name| (name.into(), length.into())));
            }
            fields.values_mut().for_each(count_tuples);
        }
        _ => {}
    }
}
