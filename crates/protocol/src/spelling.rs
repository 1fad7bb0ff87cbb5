//! A proof has one spelling in JSON, and a genesis one shape.

use serde::{
    Serialize,
    de::{DeserializeOwned, Error},
};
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

/// Serde would also read a struct from a list of its values, which no other program does.
pub(crate) fn parse_objects<T: Serialize + DeserializeOwned>(json: &[u8]) -> serde_json::Result<T> {
    fn is_listed(given: &Value, read: &Value) -> bool {
        match given {
            Value::Object(all) => all.iter().any(|(name, it)| is_listed(it, &read[name])),
            Value::Array(all) => {
                read.is_object() || all.iter().enumerate().any(|(at, it)| is_listed(it, &read[at]))
            }
            _ => false,
        }
    }
    let parsed: T = serde_json::from_slice(json)?;
    if is_listed(&serde_json::from_slice(json)?, &serde_json::to_value(&parsed)?) {
        return Err(Error::custom("a list stands where an object belongs"));
    }
    Ok(parsed)
}

/// Bug 2024.
#[cfg(test)]
#[test]
fn no_object_of_a_genesis_may_be_a_list() {
    let files: [&[u8]; 2] = [
        include_bytes!("../../../golden/proofs/third.genesis.json"),
        include_bytes!("../../../golden/proofs/release-1.genesis.json"),
    ];
    for sound in files {
        let mut file: Value = serde_json::from_slice(sound).unwrap();
        let caps = &mut file["params"]["caps"];
        *caps = ["fuel", "memory_bytes", "bundle_bytes"].map(|it| caps[it].clone()).into();
        assert!(crate::ValidatorSet::from_json(sound).is_ok());
        assert!(crate::ValidatorSet::from_json(file.to_string().as_bytes()).is_err());
    }
}
