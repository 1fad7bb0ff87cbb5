//! Changes to bytes, to words and to JSON.

use rand::{
    RngExt,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom},
};
use serde_json::{Value, json};

const EDGES: [u64; 10] = [0, 1, 3, 4, 255, 0xffff, 0xffff_ffff, 1 << 63, u64::MAX - 1, u64::MAX];
const WORDS: &str = "-1 1e999 NaN 18446744073709551616 %00 %ff %zz %2e%2e%2f .. é \u{202e} true \
    received saved included final refused invalid orphaned upheld busy stale expired not-backer \
    invalid-block too-slow already-included unknown-chain not-synced chain-0 chain-1 chunked";

pub fn scramble(rng: &mut StdRng, bytes: &mut Vec<u8>) {
    if bytes.is_empty() {
        return bytes.push(rng.random());
    }
    let at = rng.random_range(0..bytes.len());
    let end = bytes.len().min(at + rng.random_range(1..40));
    match rng.random_range(0..6) {
        0 => bytes.truncate(at),
        1 => drop(bytes.drain(at..end)),
        2 => drop(bytes.splice(at..at, bytes[at..end].repeat(rng.random_range(1..200)))),
        3 => bytes.insert(at, *b"\0\r\n \"%&=?/:[{\xff".choose(rng).unwrap()),
        _ => bytes[at] ^= 1 << rng.random_range(0..8),
    }
}

/// Something to put in the place of `real`. Hex often stays hex, so that it is still decoded.
pub fn word(rng: &mut StdRng, real: &str) -> String {
    let is_hex = real.len() >= 32 && real.bytes().all(|byte| byte.is_ascii_hexdigit());
    match rng.random_range(0..if is_hex { 16 } else { 8 }) {
        0 => String::new(),
        1 => real.repeat(*[2, 200].choose(rng).unwrap()),
        2..=4 => EDGES.choose(rng).unwrap().to_string(),
        5..=7 => WORDS.split(' ').choose(rng).unwrap().into(),
        8 | 9 => ["0", "f"].choose(rng).unwrap().repeat(real.len()),
        10 => real[..rng.random_range(0..real.len())].into(),
        _ => {
            let at = rng.random_range(0..real.len());
            format!("{}{:x}{}", &real[..at], rng.random_range(0..16), &real[at + 1..])
        }
    }
}

/// Changes one place in `value`, mostly to something of the same type.
pub fn json(rng: &mut StdRng, value: &mut Value) {
    if rng.random_ratio(1, 40) {
        let nested = (0..200).fold(json!([]), |inner, _| Value::Array(vec![inner]));
        let others = [json!(null), json!(-1), json!(1e308), json!({}), json!(""), nested];
        return *value = others.choose(rng).unwrap().clone();
    }
    match value {
        Value::Object(fields) if rng.random_ratio(1, 20) => {
            let name = fields.keys().choose(rng).cloned();
            fields.remove(&name.unwrap_or_default());
        }
        Value::Object(fields) => fields.values_mut().choose(rng).map_or((), |one| json(rng, one)),
        Value::Array(items) => match rng.random_range(0..5) {
            0 => items.clear(),
            1 => *items = items.iter().cycle().take(rng.random_range(1..100)).cloned().collect(),
            _ => items.iter_mut().choose(rng).map_or((), |one| json(rng, one)),
        },
        Value::String(text) => *text = word(rng, text),
        Value::Bool(truth) => *truth = !*truth,
        Value::Number(number) if number.is_f64() => {
            *value = json!([-1e308, -1.0, 1e308].choose(rng));
        }
        Value::Number(_) | Value::Null => *value = json!(EDGES.choose(rng)),
    }
}
