//! How well fuel tracks time, for ordinary loops and for the slowest that we could write:
//! `cargo run --release -p lattice-executor --example fuel [MIB_OF_MEMORY]`.

use lattice_executor::{Invalid, Limits, Outcome, Program, toy::thread_cpu_time};

const FUEL: u64 = 100_000_000;
/// Locals: `$p` is a place in memory, and `$x` and `$one` are a subnormal number and 1.
const LOCALS: &str =
    "(local $p i32) (local $q i32) (local $x f64) (local $one f64) (local $v v128)";
const IMPORTS: &str = r#"
    (import "lattice" "blake3" (func $blake3 (param i32 i32 i32)))
    (import "lattice" "sha256" (func $sha256 (param i32 i32 i32)))
    (import "lattice" "keccak256" (func $keccak256 (param i32 i32 i32)))
    (import "lattice" "ed25519_verify" (func $ed25519_verify (param i32 i32 i32 i32) (result i32)))
    (import "lattice" "secp256k1_recover" (func $secp256k1_recover (param i32 i32 i32) (result i32)))"#;

/// Each loop's name, the module's further items, and the loop's body.
fn loops(bytes: u64) -> Vec<(&'static str, String, String)> {
    let mask = bytes - 64;
    let next = |local: &str, more: &str| {
        format!(
            "(local.tee {local} (i32.and (i32.const {mask})
               (i32.add (i32.mul (local.get {local}) (i32.const 1664525)) {more})))"
        )
    };
    let random = next("$p", "(i32.const 0x1234540)");
    let through = |step: &str| format!("local.get $p {} local.set $p", step.repeat(32));
    let float = |step: &str| format!("local.get $x {} local.set $x", step.repeat(32));
    let fan = |step: &str| {
        let at = |i: u64| step.replace("OFFSET", &(i * 4160 * 7).to_string());
        format!(
            "{random} i32.const 1 i32.shr_u local.set $q {}",
            String::from_iter((0..64).map(at))
        )
    };
    let bit = "(i32.and (i32.load (local.get $p)) (i32.const 0x100000))";
    let ways = [0x1234540, 0x7654c0].map(|by| next("$p", &format!("(i32.const {by})")));
    let guess = format!("(if {bit} (then {} drop) (else {} drop))", ways[0], ways[1]);
    let targets = format!("{} (elem (i32.const 0) {})", "(func)".repeat(4096), numbers(5..4101));
    let pick = format!("(i32.and (i32.shr_u {random} (i32.const 12)) (i32.const 4095))");
    let (open, close) = ("block ".repeat(1024), "end (global.set $g (local.get $p)) (br $again)");
    let switch = format!("{open} (br_table {} (i32.shr_u {pick} (i32.const 2)))", numbers(0..1024));
    let half = bytes / 2;
    let plain = [
        ("arithmetic", through("local.get $p i32.xor i32.const 77 i32.mul ")),
        ("division", through("i32.const -9 i32.xor local.get 2 i32.div_u ")),
        ("empty loops", "(loop)".repeat(500)),
        ("pointer chase", through("i32.load ")),
        ("chase by branches", guess),
        ("scattered loads", fan("local.get $v local.get $q v128.load offset=OFFSET v128.xor local.set $v ")),
        ("unused loads", fan("local.get $q i64.load offset=OFFSET drop ")),
        ("scattered stores", fan("local.get $q local.get $v v128.store offset=OFFSET ")),
        ("page-split stores", "(v128.store (i32.const 4090) (local.get $v))(v128.store (i32.const 8190) (local.get $v))".repeat(16)),
        ("scattered copies", format!("(memory.copy (i32.const 0) {random} (local.get 2))")),
        ("long copies", format!("(memory.copy (i32.const 0) (i32.const {half}) (i32.const {half}))")),
        ("memory.grow", "(drop (memory.grow (i32.const 0)))".into()),
        ("subnormal products", float("local.get $one f64.mul ")),
        ("subnormal quotients", float("local.get $one f64.div ")),
        ("subnormal sums", float("local.get $x f64.add local.get $x f64.sub ")),
        ("rounding", float("f64.nearest ")),
        ("minimum", float("local.get $one f64.min ")),
        ("conversions", float("i64.trunc_sat_f64_u f64.convert_i64_u ")),
        ("vector conversions", format!("local.get $v {} local.set $v", "i32x4.trunc_sat_f32x4_u f32x4.convert_i32x4_u ".repeat(16))),
        ("branch table", format!("{switch} {}", close.repeat(1024))),
    ];
    let mut all = Vec::from_iter(plain.map(|(name, body)| (name, String::new(), body)));
    let load = "(func $f (param i32) (result i32) (i32.load (local.get 0)))";
    all.push(("chase by calls", load.into(), through("call $f ")));
    // Each jump is over code that never runs, and so misses the cache.
    let arm = "(if (global.get $g) (then (call_indirect (global.get $g)) (call_indirect (global.get $g))))";
    let far = targets.replace("(func)", &format!("(func {})", arm.repeat(30)));
    all.push(("far jumps", far, format!("(call_indirect {pick})")));
    all.push(("indirect calls", targets, format!("(call_indirect {pick})")));
    all.push((
        "cleared locals",
        format!("(func $f (local {}))", "v128 ".repeat(9_000)),
        "call $f".into(),
    ));
    for hash in ["blake3", "sha256", "keccak256"] {
        for len in [0, 64, 136, 1025, 8 << 20] {
            let at = if len < 4096 {
                format!("(i32.shr_u {random} (i32.const 1))")
            } else {
                "(i32.const 0)".into()
            };
            let body =
                format!("(call ${hash} {at} (i32.const {len}) (i32.shr_u {random} (i32.const 2)))");
            all.push((format!("{hash} of {len}").leak(), String::new(), body));
        }
    }
    all.extend(signature_loops());
    all
}

/// Any point will do for a key or an `R`. Dense scalars take longest.
fn signature_loops() -> [(&'static str, String, String); 3] {
    let (point, dense) = (r"\58".to_owned() + &r"\66".repeat(31), r"\a7".repeat(31));
    let store = |bytes: String| format!(r#"(data $d "{bytes}")"#);
    let load = |len| format!("(memory.init $d (i32.const 64) (i32.const 0) (i32.const {len}))");
    let verify = |len: u32| {
        format!(
            "{} i32.const 64 i32.const 96 i32.const 0 i32.const {len} call $ed25519_verify drop",
            load(96)
        )
    };
    let signed = store(format!(r"{point}{point}{dense}\07"));
    let recoverable = store(format!(r"{dense}\a7{dense}\00{dense}\a7\00"));
    let recover = format!(
        "{} i32.const 64 i32.const 96 i32.const 256 call $secp256k1_recover i32.eqz if unreachable end",
        load(97)
    );
    [
        ("ed25519_verify of 32", signed.clone(), verify(32)),
        ("ed25519_verify of 8 MiB", signed, verify(8 << 20)),
        ("secp256k1_recover", recoverable, recover),
    ]
}

fn numbers(range: std::ops::Range<usize>) -> String {
    range.map(|i| format!("{i} ")).collect()
}

/// Rules that link all of memory into one cycle of pointers, and then run `body` for ever.
fn rules(bytes: u64, items: &str, body: &str) -> Vec<u8> {
    let (pages, mask) = (bytes >> 16, bytes - 64);
    let text = format!(
        r#"(module {IMPORTS} (memory (export "memory") {pages}) (table 4096 funcref) {items}
            (global $g (mut i32) (i32.const 0))
            (func (export "alloc") (param i32) (result i32) (i32.const 0))
            (func (export "validate") (param i32 i32 i32) (result i32) {LOCALS}
              (loop (i32.store (local.get $q) (i32.and (i32.const {mask})
                  (i32.add (i32.mul (local.get $q) (i32.const 1664525)) (i32.const 0x1234540))))
                (br_if 0 (i32.le_u (local.tee $q (i32.add (local.get $q) (i32.const 64)))
                                   (i32.const {mask}))))
              (local.set $one (f64.convert_i32_u (local.get 2)))
              (local.set $x (f64.mul (local.get $one) (f64.const 1e-310)))
              (loop $again {body}
                (f64.store (i32.const 8) (local.get $x)) (v128.store (i32.const 16) (local.get $v))
                (br_if $again (i32.ne (local.get $p) (i32.const -77))))
              (local.get $p)))"#
    );
    wat::parse_str(text).unwrap()
}

fn main() {
    let mib: u64 = std::env::args().nth(1).map_or(64, |mib| mib.parse().unwrap());
    for (name, items, body) in loops(mib << 20) {
        let rules = rules(mib << 20, &items, &body);
        let time = |fuel| {
            let program = Program::prepare(&rules, Limits { fuel, memory_bytes: mib << 20 });
            let (program, began) = (program.unwrap(), thread_cpu_time());
            let outcome = program.run([0; 32], "x".into());
            assert_eq!(outcome, Ok(Outcome::Invalid(Invalid::OutOfFuel)), "{name}");
            (thread_cpu_time() - began).as_secs_f64()
        };
        // Linking the memory takes under half a unit of fuel for each byte.
        let seconds = (time((mib << 19) + FUEL) - time(mib << 19)) * 1e9 / FUEL as f64;
        println!("{name:>24}: {seconds:6.2} s for 10⁹ fuel");
    }
}
