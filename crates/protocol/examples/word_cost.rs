//! What a signed answer costs its validator and its client: `cargo run --release --example word_cost`.

use lattice_protocol::{Digest, Params, ValidatorSet, Word, deal};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use std::time::Instant;

fn main() {
    let place = |_| (String::new(), String::new());
    let founded = deal(&mut ChaCha20Rng::seed_from_u64(0), 600, Params::default(), vec![], place);
    let set = ValidatorSet::new(founded.genesis).expect("it was just dealt");
    let keys = Vec::from_iter(founded.validators.iter().map(|keys| keys.seed.identity()));
    for round in 0..5_u32 {
        let word = Word { question: Digest::of("round", &round), status: 200, body: Digest::ZERO };
        let began = Instant::now();
        let signatures = Vec::from_iter(keys.iter().map(|key| word.sign(&set, key)));
        let (signing, began) = (began.elapsed(), Instant::now());
        assert!((0..).zip(&signatures).all(|(at, signature)| word.is_by(&set, at, signature)));
        println!("sign {:?}, verify {:?}", signing / 600, began.elapsed() / 600);
    }
}
