//! The host functions for mail, as `chains/README.md` describes them, under both engines.

use crate::{Compiled, LIMITS};
use lattice_executor::{
    Invalid, Mail, Outcome, Part, Parts, Program, Trap,
    mail::{Desk, Message, Misuse, Outbox},
    uses_mail,
};

const RECEIVE_ALL: &str = "(loop (br_if 0 (call $receive (i32.const 500) (i32.const 1))))";

/// The block takes two messages from `peer`, and its head is at 32.
fn run(body: &str, envelope_fuel: u64) -> Result<([u8; 32], u64, Outbox), Invalid> {
    let text = format!(
        r#"(module (import "lattice" "send" (func $send (param i32 i32 i32 i32) (result i32)))
            (import "lattice" "receive" (func $receive (param i32 i32) (result i32)))
            (import "lattice" "now" (func $now (param i32 i32)))
            (import "lattice" "skip" (func $skip (param i32 i32 i32)))
            (memory (export "memory") 1) (data (i32.const 400) "peer")
            (func (export "alloc") (param i32) (result i32) (i32.const 60000))
            (func (export "validate") (param i32 i32 i32) (result i32) {body} (i32.const 32)))"#
    );
    let wasm = wat::parse_str(text).unwrap();
    assert!(uses_mail(&wasm) && !uses_mail(&lattice_executor::toy::module(0)));
    let message = |number: u64| Message {
        from: "peer".into(),
        number: (1 << 32) + number,
        payload: b"hello".into(),
    };
    let mail = Mail { desk: Desk::new((7..9).map(message).collect(), 0x0102), fuel: envelope_fuel };
    let program = Program::prepare(&wasm, LIMITS).unwrap();
    let interpreted = program.start_with_mail([1; 32], "bundle".into(), mail.clone()).finish(1);
    assert_eq!(
        Parts::whole(Compiled(&wasm, Part::WHOLE, Some(&mail))).finish(1),
        interpreted,
        "{body}"
    );
    match interpreted.unwrap() {
        Outcome::Head { head, fuel_used, outbox } => Ok((head, fuel_used, *outbox.unwrap())),
        Outcome::Invalid(why) => Err(why),
    }
}

fn call(name: &str, arguments: &[i32]) -> String {
    format!(
        "(call ${name} {})",
        String::from_iter(arguments.iter().map(|it| format!("(i32.const {it})")))
    )
}

#[test]
fn a_message_is_written_as_far_as_it_fits_and_paid_by_the_byte() {
    let first = |room| {
        let body =
            format!("(i32.store8 (i32.const 63) {}) {RECEIVE_ALL}", call("receive", &[0, room]));
        run(&body, 0).unwrap()
    };
    let [peeked, cut, whole, roomy] = [0, 50, 53, -1].map(first);
    assert_eq!(whole.0[..22], *b"\0\0\0\0\0\0\0\0\x07\0\0\0\x01\0\0\0hello\0");
    assert_eq!((&cut.0[16..19], &peeked.0[..31]), (&b"he\0"[..], &[0; 31][..]));
    assert_eq!([peeked.0[31], cut.0[31], whole.0[31]], [53; 3]);
    assert_eq!((whole.1 - cut.1, &roomy), (3, &whole));
    assert_eq!(
        run(&format!("(drop {})", call("receive", &[0, 1])), 0),
        Err(Misuse::Unreceived.into())
    );
    let needed = run(RECEIVE_ALL, 0).unwrap().1;
    assert_eq!(run(RECEIVE_ALL, LIMITS.fuel - needed).unwrap().1, LIMITS.fuel);
    for envelope in [LIMITS.fuel - needed + 1, u64::MAX] {
        assert_eq!(run(RECEIVE_ALL, envelope), Err(Invalid::OutOfFuel));
    }
}

#[test]
fn sends_skips_and_times_are_recorded_and_a_place_outside_memory_traps() {
    let body = format!(
        "(drop {}) {} {}",
        call("send", &[400, 4, 401, 2]),
        call("now", &[9, 32]),
        call("skip", &[400, 4, 9])
    );
    let (head, fuel, Outbox { sent, skipped, max_age_ms }) = run(&body, 0).unwrap();
    assert_eq!(
        (&head[..3], &sent["peer"][..], skipped["peer"]),
        (&[2, 1, 0][..], &[b"ee".to_vec()][..], (1 << 32) + 9)
    );
    assert!(max_age_ms == 9.try_into().ok() && (3002..3100).contains(&fuel));
    assert_eq!(run(&call("skip", &[400, 4, 10]), 0), Err(Misuse::UnprovenSkip.into()));
    for (name, arguments) in [
        ("send", &[65_535, 2, 0, 0][..]),
        ("send", &[400, 4, 65_535, 2]),
        ("send", &[400, 4, 0, -1]),
        ("receive", &[65_500, 100]),
        ("now", &[0, 65_529]),
        ("skip", &[-1, 4, 0]),
    ] {
        assert_eq!(
            run(&format!("{} unreachable", call(name, arguments)), 0),
            Err(Invalid::Trap(Trap::Memory))
        );
    }
}
