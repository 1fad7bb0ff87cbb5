//! Posters that send each body once, and never ask what has become of it.

use super::{Yard, team::body};
use futures::future::join_all;
use lattice_producer::Post;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const LATE_GAP_MS: u64 = 20_000;
/// Less than a gateway takes to notice that it hears nothing.
const LONGEST_CUT_MS: u64 = 6000;
const STEP_MS: u64 = 300;

pub(super) async fn post(yard: &Yard, mut rng: ChaCha8Rng) {
    let late = [0, 1].map(|at| post_late(yard, at, ChaCha8Rng::from_rng(&mut rng)));
    futures::join!(post_blindly(yard, rng), join_all(late));
}

/// Posts that overlap, and name no parent.
async fn post_blindly(yard: &Yard, mut rng: ChaCha8Rng) {
    let gap_ms = *[8000, 200_000].choose(&mut rng).expect("gaps");
    while yard.goes_on_after(rng.random_range(0..gap_ms)).await {
        let at = rng.random_range(0..2);
        let posts = [(); 3].map(|()| Post::new(body(yard, &mut rng, false).bundle, None));
        join_all(posts.map(|post| yard.post(at, post))).await;
    }
}

/// Keeps the news from a gateway until its tip has a final child, and then posts on that tip.
async fn post_late(yard: &Yard, at: usize, mut rng: ChaCha8Rng) {
    let gateway = &yard.gateways[at];
    while yard.goes_on_after(rng.random_range(0..LATE_GAP_MS)).await {
        let Some(proven) = yard.in_time(gateway.proven()).await else { continue };
        let (tip, end_ms) = (proven.chain.included, yard.now_ms() + LONGEST_CUT_MS);
        let is_outdated = || tip.number < yard.posts.lock().final_number();
        gateway.set_cut_off(true);
        while !is_outdated() && yard.now_ms() < end_ms && yard.goes_on_after(STEP_MS).await {}
        yard.sleep(STEP_MS).await;
        let post =
            is_outdated().then(|| Post::new(body(yard, &mut rng, false).bundle, Some(tip.id)));
        let heal = async {
            yard.sleep(STEP_MS).await;
            gateway.set_cut_off(false);
        };
        futures::join!(join_all(post.map(|post| yard.post(at, post))), heal);
    }
}

/// A block that has failed is lost only once another is final in its place, and a stranger posts none.
pub(super) async fn replace(yard: &Yard, at: usize) {
    let mut rng = ChaCha8Rng::seed_from_u64(yard.now_ms());
    yard.post(at, Post::new(body(yard, &mut rng, false).bundle, None)).await;
}
