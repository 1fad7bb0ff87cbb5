//! A proof has one spelling in JSON.

use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;

/// Parses JSON that holds a `T` and nothing else. Other programs read the file too, and would take
/// an added or repeated member, at any depth, for one that was verified. The error quotes the input.
pub fn parse_exactly<T: Serialize + DeserializeOwned>(json: &[u8]) -> Result<T, String> {
    let given: Value =
        serde_json::from_slice(json).map_err(|why| format!("it is not JSON: {why}"))?;
    // From the bytes, since a `Value` keeps only the last of a repeated member.
    let parsed: T = serde_json::from_slice(json).map_err(|why| why.to_string())?;
    let verified = serde_json::to_value(&parsed).map_err(|why| why.to_string())?;
    difference("", &given, &verified).map_or(Ok(parsed), Err)
}

/// Where and how the value at `path` differs from what was verified, if it does.
fn difference(path: &str, given: &Value, verified: &Value) -> Option<String> {
    let inner = || match given {
        Value::Object(members) => members.iter().find_map(|(name, it)| match verified.get(name) {
            Some(verified) => difference(&format!("{path}/{name}"), it, verified),
            None => Some(format!("the member {path}/{name} does not belong")),
        }),
        Value::Array(all) => (0..all.len())
            .find_map(|at| difference(&format!("{path}/{at}"), &all[at], &verified[at])),
        Value::String(_) => Some(format!("{path} must be hex in lower case, without 0x")),
        _ => None,
    };
    (given != verified).then(|| inner().unwrap_or_else(|| format!("{path}/ is in another form")))
}
