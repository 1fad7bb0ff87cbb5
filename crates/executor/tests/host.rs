//! Host functions give the standard answers, and are paid for before they work.

use lattice_executor::{Invalid, Limits, Outcome, Program, to_binary};

const LIMITS: Limits = Limits { fuel: 1_000_000_000, memory_bytes: 16 << 20 };
/// Where the bundle is put. The head is at 0.
const AT: usize = 1024;

fn prepare(body: &str, limits: Limits) -> Program {
    let text = format!(
        r#"(module
            (import "lattice" "blake3" (func $blake3 (param i32 i32 i32)))
            (import "lattice" "sha256" (func $sha256 (param i32 i32 i32)))
            (import "lattice" "keccak256" (func $keccak256 (param i32 i32 i32)))
            (import "lattice" "ed25519_verify" (func $verify (param i32 i32 i32 i32) (result i32)))
            (import "lattice" "secp256k1_recover" (func $recover (param i32 i32 i32) (result i32)))
            (import "lattice" "curve" (func $curve (param i32 i32 i32 i32) (result i32)))
            (import "lattice" "reject" (func $reject (param i32 i32)))
            (memory (export "memory") 200) (table funcref (elem $keccak256))
            (func (export "alloc") (param i32) (result i32) (i32.const {AT}))
            (func (export "validate") (param i32) (param $at i32) (param $len i32) (result i32)
              {body} (i32.const 0)))"#
    );
    Program::prepare(&to_binary(text.as_bytes()).unwrap(), limits).unwrap()
}

/// Runs whole and in the smallest slices, which must agree.
fn run(body: &str, bundle: &[u8], limits: Limits) -> Outcome {
    let program = prepare(body, limits);
    let [whole, sliced] = [u64::MAX, 1]
        .map(|slice| program.start_sliced([0; 32], bundle.to_vec().into(), slice).finish());
    assert_eq!(whole, sliced);
    whole.unwrap()
}

fn head_and_fuel(body: &str, bundle: &[u8]) -> ([u8; 32], u64) {
    match run(body, bundle, LIMITS) {
        Outcome::Head { head, fuel_used, .. } => (head, fuel_used),
        invalid => panic!("{invalid:?}"),
    }
}

fn hashing(name: &str) -> String {
    format!("(call ${name} (local.get $at) (local.get $len) (i32.const 0))")
}

#[test]
fn hashes_match_their_published_vectors_and_cost_by_length() {
    for (name, of_abc, fuel_a_byte) in [
        ("blake3", "6437b3ac38465133ffb63b75273a8db548c558465d79db03fd359c6cd5bd9d85", 1),
        ("sha256", "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad", 2),
        ("keccak256", "4e03657aea45a94fc7d47ba826c8d667c0d1e6e33a64a036ec44f58fa12d6c45", 2),
    ] {
        let (head, fuel) = head_and_fuel(&hashing(name), b"abc");
        assert_eq!(hex::encode(head), of_abc);
        assert_eq!(head_and_fuel(&hashing(name), &[0; 1003]).1 - fuel, 1000 * fuel_a_byte);
    }
}

#[test]
fn ed25519_is_verified_strictly() {
    let body = format!(
        "(i32.store (i32.const 0)
           (call $verify (local.get $at) (i32.const {}) (i32.const {}) (i32.const 1)))",
        AT + 32,
        AT + 96
    );
    let is_valid = |bundle: &[u8]| head_and_fuel(&body, bundle).0[0] == 1;
    // The key, the signature and the message of test 2 in RFC 8032.
    let signed = hex::decode(
        "3d4017c3e843895a92b70aa74d1b7ebc9c982ccf2ec4968cc0cd55f12af4660c\
         92a009a9f0d4cab8720e820b5f642540a2b27b5416503f8fb3762223ebdb69da\
         085ac1e43e15996e458f3613d0f11d8c387b2eaeb4302aeeb00d291612bb0c0072",
    )
    .unwrap();
    assert!(is_valid(&signed));
    for at in [0, 32, 64, 96] {
        let mut forged = signed.clone();
        forged[at] ^= 1;
        assert!(!is_valid(&forged), "byte {at}");
    }
    // With the identity as the key and as `R`, the equation holds for every message.
    let mut weak = [0; 97];
    (weak[0], weak[32]) = (1, 1);
    assert!(!is_valid(&weak));
}

#[test]
fn a_secp256k1_key_is_recovered_or_else_the_answer_is_zero() {
    let body = format!(
        "(if (call $recover (local.get $at) (i32.const {}) (i32.const 64))
           (then (call $keccak256 (i32.const 64) (i32.const 64) (i32.const 0))))",
        AT + 32
    );
    // The signing hash, `r`, `s` and the recovery id of the example in EIP-155.
    let signed = hex::decode(
        "daf5a779ae972f972197303d7b574746c7ef83eadac0f2791ad23db92e4c8e53\
         28ef61340bd939bc2195fe537567866003e1a15d3c71ff63e1590620aa636276\
         67cbe9d8997f761aecb703304b3800ccf555c9f3dc64214b297fb1966a3b6d8300",
    )
    .unwrap();
    let address = hex::encode(&head_and_fuel(&body, &signed).0[12..]);
    assert_eq!(address, "9d8a62f656a8d1615c1294fd71e9cfb3e4855a4f");
    for (bytes, value) in [(32..64, 0), (32..64, 255), (64..96, 0), (64..96, 255), (96..97, 4)] {
        let mut broken = signed.clone();
        broken[bytes.clone()].fill(value);
        assert_eq!(head_and_fuel(&body, &broken).0, [0; 32], "{bytes:?} of {value}");
    }
}

/// As much of the output as the head has room for.
fn curve(operation: u32, input: &[u8]) -> Option<[u8; 31]> {
    let body = format!(
        "(i32.store8 (i32.const 0)
           (call $curve (i32.const {operation}) (local.get $at) (local.get $len) (i32.const 1)))"
    );
    let [done, output @ ..] = head_and_fuel(&body, input).0;
    (done == 1).then_some(output)
}

#[test]
fn points_are_added_and_multiplied_and_bad_ones_are_refused() {
    let word = |number: u8| [&[0; 31][..], &[number]].concat();
    let generator = [word(1), word(2)].concat();
    let twice = curve(1, &generator.repeat(2)).unwrap();
    assert_eq!(
        hex::encode(twice),
        "030644e72e131a029b85045b68181585d97816a916871ca8d3c208c16d87cf"
    );
    assert_eq!(curve(2, &[&generator[..], &word(2)].concat()), Some(twice));
    assert_eq!(curve(1, &word(1).repeat(4)), None, "it is off the curve");
    assert_eq!(curve(1, &[&generator.repeat(2)[..], &[0]].concat()), None, "it is too long");
}

#[test]
fn every_curve_operation_takes_any_input_without_a_panic_and_for_a_price() {
    // Zeros are the point at infinity. They are no key, and no compressed point.
    let lengths = [160, 128, 96, 192, 192, 384, 128, 224, 288, 48, 96, 160];
    for (operation, len) in (0..).zip(lengths) {
        assert_eq!(curve(operation, &vec![0; len]).is_some(), !matches!(operation, 0 | 11));
        for input in [vec![0; len - 1], vec![0; len + 1], vec![255; len]] {
            assert_eq!(curve(operation, &input), None, "{operation} of {}", input.len());
        }
        assert_eq!(curve(operation, &[]).is_some(), matches!(operation, 3 | 6 | 7 | 8));
    }
    let pairing =
        "(drop (call $curve (i32.const 8) (local.get $at) (local.get $len) (i32.const 0)))";
    let fuel = |pairs: usize| head_and_fuel(pairing, &vec![255; 288 * pairs]).1;
    assert!(fuel(2) - fuel(1) > 100_000, "a refused input is paid for too");
}

#[test]
fn a_place_outside_memory_or_too_long_an_input_traps() {
    let end = 200 << 16;
    let call = |name, arguments: &[i64]| {
        let arguments = String::from_iter(arguments.iter().map(|it| format!("(i32.const {it})")));
        run(&format!("(block (call ${name} {arguments}) (br 0))"), b"", LIMITS)
    };
    assert!(matches!(call("sha256", &[0, 12 << 20, end - 32]), Outcome::Head { .. }));
    assert!(matches!(call("curve", &[3, 0, 96 << 10, 0]), Outcome::Head { .. }));
    assert!(matches!(call("curve", &[8, 0, 512 << 10, 0]), Outcome::Head { .. }));
    for outcome in [
        call("sha256", &[0, (12 << 20) + 1, 0]),
        call("sha256", &[end, 1, 0]),
        call("sha256", &[-1, 2, 0]),
        call("sha256", &[0, 0, end - 31]),
        call("verify", &[end - 31, 0, 0, 0]),
        call("verify", &[0, end - 63, 0, 0]),
        call("verify", &[0, 0, end, 1]),
        call("recover", &[0, end - 64, 0]),
        call("recover", &[0, 0, end - 63]),
        call("curve", &[12, 0, 0, 0]),
        call("curve", &[1, end - 127, 128, 0]),
        call("curve", &[1, 0, 128, end - 63]),
        call("curve", &[3, 0, (512 << 10) + 1, 0]),
        call("curve", &[3, 0, (96 << 10) + 1, 0]),
        call("curve", &[8, 0, (512 << 10) + 1, 0]),
    ] {
        assert!(matches!(outcome, Outcome::Invalid(Invalid::Trap(_))), "{outcome:?}");
    }
}

#[test]
fn the_fuel_is_taken_before_the_work_and_its_limit_is_exact() {
    let (body, bundle) = (hashing("keccak256"), [0; 1000]);
    let fuel = head_and_fuel(&body, &bundle).1;
    assert!(matches!(run(&body, &bundle, Limits { fuel, ..LIMITS }), Outcome::Head { .. }));
    let short = Limits { fuel: fuel - 1, ..LIMITS };
    assert_eq!(run(&body, &bundle, short), Outcome::Invalid(Invalid::OutOfFuel));
    // Had it begun the work, it would have trapped.
    let outside = "(call $keccak256 (i32.const -1) (i32.const 100000) (i32.const 0))";
    assert_eq!(run(outside, &bundle, short), Outcome::Invalid(Invalid::OutOfFuel));
}

#[test]
fn rules_give_a_short_and_harmless_reason() {
    let reject =
        |reason: &[u8]| run("(call $reject (local.get $at) (local.get $len))", reason, LIMITS);
    let said = |reason: &str| Outcome::Invalid(Invalid::Rejected(reason.into()));
    assert_eq!(reject("zu spät".as_bytes()), said("zu spät"));
    assert_eq!(reject(b"a\nb\x1b[2J\xff"), said("a b [2J\u{fffd}"));
    assert_eq!(reject(&[b'x'; 5000]), said(&"x".repeat(200)));
}

#[test]
fn a_host_function_may_itself_be_the_rules() {
    let text = r#"(module
        (func (export "validate") (import "lattice" "secp256k1_recover") (param i32 i32 i32) (result i32))
        (memory (export "memory") 1) (func (export "alloc") (param i32) (result i32) i32.const 0))"#;
    let program = Program::prepare(&to_binary(text.as_bytes()).unwrap(), LIMITS).unwrap();
    let outcome = program.run([1; 32], "".into());
    assert_eq!(outcome, Ok(Outcome::Head { head: [0; 32], fuel_used: 30_004, outbox: None }));
}
