//! Forgeries that take no key: a genuine proof with one thing changed.

use super::{Vectors, text};
use serde_json::{Value, json};

pub fn add(vectors: &mut Vectors) {
    for (on, part) in [
        (["first", "full"], ""),
        (["lined", "lined-mail"], "/header"),
        (["first", "second"], "/links/0"),
        (["second", "second"], "/links/0"),
        (["old", "carried"], "/links/0"),
        (["carried", "carried"], "/links/0"),
    ] {
        every_field(vectors, on, part);
    }
    every_byte_of_the_finalization(vectors);
    spellings(vectors);
}

fn refuses(vectors: &mut Vectors, on: [&str; 2], (pointer, how): (&str, &str), value: Value) {
    let mut proof: Value = serde_json::from_str(&vectors.file(on[1])).unwrap();
    *proof.pointer_mut(pointer).unwrap() = value;
    let name = format!("proof{pointer} {how}");
    vectors.case(&name, on, &text(&proof)).expect_err(&name);
}

pub fn every_field(vectors: &mut Vectors, on: [&str; 2], pointer: &str) {
    let proof: Value = serde_json::from_str(&vectors.file(on[1])).unwrap();
    let mut change = |how: &str, value| refuses(vectors, on, (pointer, how), value);
    let mut inner = Vec::new();
    match proof.pointer(pointer).unwrap() {
        Value::Number(number) => change("is off by one", json!(number.as_u64().unwrap() ^ 1)),
        Value::String(letters) => {
            let other = if letters.starts_with('0') { '1' } else { '0' };
            change("begins otherwise", json!(format!("{other}{}", &letters[1..])));
            change("is longer", json!(format!("{letters}00")));
        }
        Value::Array(items) if !items.is_empty() => {
            change("lacks its first item", json!(items[1..]));
            change("lacks its last item", json!(items[..items.len() - 1]));
            change("repeats its first item", json!([&items[..1], items].concat()));
            inner.extend((0..items.len()).map(|at| at.to_string()));
        }
        Value::Object(members) => {
            for name in members.keys() {
                let others = members.clone().into_iter().filter(|other| other.0 != *name);
                change(&format!("lacks {name}"), others.collect());
            }
            let more = members.clone().into_iter().chain([("paid".into(), json!(true))]);
            change("has another member", more.collect());
            inner.extend(members.keys().cloned());
        }
        _ => change("has another type", json!(0)),
    }
    inner.iter().for_each(|name| every_field(vectors, on, &format!("{pointer}/{name}")));
}

fn every_byte_of_the_finalization(vectors: &mut Vectors) {
    let (on, pointer) = (["first", "plain"], "/seal/finalization");
    let proof: Value = serde_json::from_str(&vectors.file(on[1])).unwrap();
    let bytes = hex::decode(proof.pointer(pointer).unwrap().as_str().unwrap()).unwrap();
    let mut change = |how: &str, parts: &[&[u8]]| {
        refuses(vectors, on, (pointer, how), json!(hex::encode(parts.concat())));
    };
    for at in 0..bytes.len() {
        change(
            &format!("has another byte {at}"),
            &[&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]],
        );
    }
    let (front, signature) = bytes.split_last_chunk::<48>().unwrap();
    let (last_signers, before) = front.split_last().unwrap();
    change("spells a number with a needless byte", &[&[0x80], &bytes]);
    change("has a number of over 64 bits", &[&[0x80; 9], &[2], &bytes[1..]]);
    change("names a signer who does not exist", &[before, &[last_signers | 0x80], signature]);
    change("has a needless byte of signers", &[front, &[0], signature]);
    change("has no signature", &[front]);
    change("has the signature zero", &[front, &[0xc0], &[0; 47]]);
    for flag in [0x80, 0x40, 0x20] {
        change(
            &format!("has the signature's flag {flag} flipped"),
            &[front, &[signature[0] ^ flag], &signature[1..]],
        );
    }
    // The point whose x is 4, times the group's order. Adding it changes no pairing.
    let torsion = "8ccd40884cb1834492efbd0149a414535890f30477f9535103082ff438ca13d7\
                   f7e36e2f1d15dd8ca30397f12170831a";
    let outside =
        crate::BlsSignature::sum([crate::BlsSignature(*signature), torsion.parse().unwrap()]);
    change("has a signature outside the group", &[front, &outside.unwrap().0]);
}

fn spellings(vectors: &mut Vectors) {
    let (on, file) = (["first", "plain"], vectors.file("plain"));
    let (number, head) = (r#""number":1"#, r#""head":"557d"#);
    for (name, old, new, holds) in [
        ("white space", number, "\r\n\t\"number\" : 1 ", true),
        ("an escaped letter", number, r#""\u006eumber":1"#, true),
        ("another order", r#""dropped":3,"kind":"final""#, r#""kind":"final","dropped":3"#, true),
        ("a false member before the true one", number, r#""number":2,"number":1"#, false),
        ("a false member after the true one", number, r#""number":1,"\u006eumber":2"#, false),
        ("a member twice", number, r#""number":1,"number":1"#, false),
        ("a prototype", number, r#""number":1,"__proto__":{}"#, false),
        ("a fraction", number, r#""number":1.0"#, false),
        ("an exponent", number, r#""number":1e0"#, false),
        ("a leading zero", number, r#""number":01"#, false),
        ("a number in quotes", number, r#""number":"1""#, false),
        ("a number that wraps", number, r#""number":18446744073709551617"#, false),
        ("an index that wraps", r#""index":4"#, r#""index":4294967300"#, false),
        ("an index beyond the tree", r#""index":4"#, r#""index":12"#, false),
        ("an index with its top bit set", r#""index":4"#, r#""index":2147483652"#, false),
        ("the default parts", number, r#""number":1,"parts":1"#, false),
        ("no parts", number, r#""number":1,"parts":0"#, false),
        ("nine parts", number, r#""number":1,"parts":9"#, false),
        ("a null time", number, r#""number":1,"cpu_ms":null"#, false),
        ("null mail", number, r#""number":1,"mail":null"#, false),
        ("empty links", r#""index":4"#, r#""index":4,"links":[]"#, false),
        ("upper case", head, r#""head":"557D"#, false),
        ("0x", head, r#""head":"0x557d"#, false),
        ("a name with a line break", r#""notes""#, r#""notes\n""#, false),
        ("a kind as an object", r#""final""#, r#"{"final":null}"#, false),
        ("a comment", number, r#""number":1/**/"#, false),
        ("a comma at the end", r#""version":1}"#, r#""version":1,}"#, false),
        ("a second value", r#""version":1}"#, r#""version":1}{}"#, false),
        ("a file that is cut short", r#""version":1}"#, r#""version":1"#, false),
        ("an empty file", &file, "", false),
        ("null", &file, "null", false),
    ] {
        assert!(file.contains(old), "{name}");
        assert_eq!(vectors.case(name, on, &file.replacen(old, new, 1)).is_ok(), holds, "{name}");
    }
}
