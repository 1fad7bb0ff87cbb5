//! Mutation of JSON that mostly leaves it JSON.

use lattice_adversary::Mutator;
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde_json::{Value, json};

pub fn mutant(rng: &mut ChaCha8Rng, real: &impl Serialize) -> Vec<u8> {
    let mut value = serde_json::to_value(real).expect("it has a JSON form");
    change(rng, &mut value);
    let text = value.to_string().into_bytes();
    if rng.random_ratio(1, 10) { Mutator::scramble(rng, &text, &[]) } else { text }
}

pub fn edge(rng: &mut ChaCha8Rng) -> u64 {
    *[0, 1, 2, 255, 65_535, 65_536, u32::MAX.into(), 1 << 63, u64::MAX].choose(rng).expect("edges")
}

fn change(rng: &mut ChaCha8Rng, value: &mut Value) {
    let descend = rng.random_ratio(9, 10);
    match value {
        Value::Object(fields) if descend && !fields.is_empty() => {
            let at = rng.random_range(0..fields.len());
            change(rng, fields.values_mut().nth(at).expect("in range"));
        }
        Value::Array(items) if !items.is_empty() => {
            let at = rng.random_range(0..items.len());
            match rng.random_range(0..6) {
                0 => items.truncate(at),
                1 => items.extend(vec![items[at].clone(); rng.random_range(1..70)]),
                _ => change(rng, &mut items[at]),
            }
        }
        Value::String(text) if descend => {
            *text = match hex::decode(&*text) {
                Ok(bytes) => hex::encode(Mutator::scramble(rng, &bytes, &[])),
                Err(_) => {
                    String::from_utf8_lossy(&Mutator::scramble(rng, text.as_bytes(), &[])).into()
                }
            };
        }
        Value::Number(_) if descend => *value = edge(rng).into(),
        _ => {
            let others = [json!(null), json!(-1), json!(1e300), json!(""), json!([]), json!({})];
            *value = others.choose(rng).expect("values").clone();
        }
    }
}
