//! Every hostile shape is refused with a cap, or is prepared within the operator's sizing and then
//! gets a verdict (R1). The test is alone in its process, since it counts allocations.
//!
//! With `-- --nocapture` it prints the figures of `journal/decisions/rules/interpreter.md`.

use lattice_adversary::shapes::SHAPES;
use lattice_executor::{
    Limits, MAX_CODE_BYTES, Program, RUN_OVERHEAD_BYTES, Refused, toy::thread_cpu_time,
};
use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const LIMITS: Limits = Limits { fuel: 20_000_000, memory_bytes: 1 << 20 };
/// What `docs/founding.md` allows each checker for preparing a module.
const PREPARING_BYTES: usize = 64 << 20;
/// More than the interpreter's stacks and tables take.
const STACKS_BYTES: u64 = 5 << 20;

static HELD: AtomicUsize = AtomicUsize::new(0);
static PEAK: AtomicUsize = AtomicUsize::new(0);

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: it only counts, and passes every call on.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK.fetch_max(HELD.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, at: *mut u8, layout: Layout) {
        HELD.fetch_sub(layout.size(), Relaxed);
        unsafe { System.dealloc(at, layout) }
    }
}

#[test]
#[ignore = "slow"]
fn every_shape_is_refused_with_a_cap_or_prepared_and_judged() {
    let (mut refused, mut most_peak, mut most_kept) = (Vec::new(), 0, 0);
    for shape in SHAPES {
        let (name, wasm) = (shape.name, shape.module(MAX_CODE_BYTES));
        let (before, began) = (HELD.load(Relaxed), thread_cpu_time());
        PEAK.store(before, Relaxed);
        let prepared = Program::prepare(&wasm, LIMITS);
        let ms = (thread_cpu_time() - began).as_millis();
        let [peak, kept] = [&PEAK, &HELD].map(|bytes| bytes.load(Relaxed) - before);
        print!(
            "{name:>24} {:7} B {ms:4} ms, peak {:3} MiB, kept {:2} MiB: ",
            wasm.len(),
            peak >> 20,
            kept >> 20
        );
        match prepared {
            Ok(program) => {
                println!("{:.40}", format!("{:?}", program.run([0; 32], "".into()).unwrap()))
            }
            Err(why) => {
                println!("{why}");
                assert!(matches!(why, Refused::TooLarge { .. }), "{name}");
                refused.push(name);
            }
        }
        (most_peak, most_kept) = (most_peak.max(peak), most_kept.max(kept));
    }
    assert!(most_peak <= PREPARING_BYTES && most_kept as u64 + STACKS_BYTES <= RUN_OVERHEAD_BYTES);
    let beyond_the_caps = [
        "50,000 locals",
        "wide calls",
        "wide branches",
        "taller stack",
        "too many locals",
        "block parameters",
    ];
    assert_eq!(refused, beyond_the_caps);
}
