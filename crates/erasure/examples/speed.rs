//! Times the coder at 600 validators: `cargo run --release -p lattice-erasure --example speed`.

use std::hint::black_box;
use std::time::Instant;

use lattice_erasure::{Code, Encoding};

fn median_ms<T>(mut work: impl FnMut() -> T) -> f64 {
    let mut times = [(); 41].map(|()| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    });
    times.sort();
    times[times.len() / 2].as_secs_f64() * 1e3
}

fn main() {
    let code = Code::new(600, 200);
    println!("median ms; `plain tree` hashes the 600 chunks one by one, and encodes nothing");
    println!("   bytes     root   encode  prove 200  rebuild  25% gone  all gone  plain tree");
    for len in [1, 4_000, 100_000, 1_000_000, 5 << 20] {
        let mut bundle = vec![0; len];
        blake3::Hasher::new().finalize_xof().fill(&mut bundle);
        let encoding = code.encode(&bundle);
        let root = encoding.root();
        let prove = |from: usize| -> Vec<_> {
            (from..from + 200).map(|i| code.prove(&root, len, encoding.chunk(i)).unwrap()).collect()
        };
        let rebuild = |from| {
            let chunks = prove(from);
            median_ms(|| code.rebuild(&root, len, &chunks).unwrap())
        };
        println!(
            "{len:8} {:8.3} {:8.3} {:10.3} {:8.3} {:9.3} {:9.3} {:11.3}",
            median_ms(|| code.root(&bundle)),
            median_ms(|| code.encode(&bundle)),
            median_ms(|| prove(0)),
            rebuild(0),
            rebuild(50),
            rebuild(300),
            median_ms(|| Encoding::from_shards(encoding.shards().to_vec())),
        );
    }
}
