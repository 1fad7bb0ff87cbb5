use super::*;

/// A producer whose blocks are final as soon as they pass.
#[derive(Default)]
struct Model {
    inquiry: Inquiry,
    pool: Vec<H256>,
    finalized: u64,
    convicted: Vec<H256>,
}

fn hashes(numbers: std::ops::Range<u64>) -> Vec<H256> {
    numbers.map(H256::from_low_u64_be).collect()
}

impl Model {
    fn with(pool: Vec<H256>) -> Self {
        Self { pool, ..Self::default() }
    }

    fn try_block(&mut self, passes: impl Fn(&[H256]) -> bool) {
        self.convicted.extend(self.inquiry.convict(self.finalized, |it| self.pool.contains(&it)));
        self.pool.retain(|it| !self.convicted.contains(it));
        let admitted = self.inquiry.next();
        let block: Vec<_> = self.pool.iter().copied().filter(|it| admitted.has(it)).collect();
        if passes(&block) {
            self.pool.retain(|it| !admitted.has(it));
            self.finalized += 1;
        } else {
            self.inquiry.refused(self.finalized + 1, block);
        }
    }

    /// How many blocks it tries until the pool is empty.
    fn drain(&mut self, passes: impl Fn(&[H256]) -> bool) -> usize {
        let tries = (1..1000).find(|_| {
            self.try_block(&passes);
            self.pool.is_empty()
        });
        tries.expect("the pool drains")
    }
}

#[test]
fn any_culprit_is_found_in_a_few_blocks() {
    for culprit in hashes(0..1000) {
        let mut model = Model::with(hashes(0..1000));
        // Two trials for each of ten halvings and one more, and a block for the others after each.
        let tries = model.drain(|block| !block.contains(&culprit));
        assert_eq!(model.convicted, [culprit]);
        assert!(tries <= 2 + 2 * 21 + 1, "{tries}");
    }
}

#[test]
fn nobody_is_blamed_for_a_block_that_was_only_too_large() {
    let mut model = Model::with(hashes(0..1000));
    assert!(model.drain(|block| block.len() < 600) < 100);
    assert_eq!(model.convicted, []);
}

/// Bug 4066.
#[test]
fn nobody_is_blamed_for_an_outage_whenever_it_ends() {
    for (waiting, tries) in
        [1, 2, 7, 1000].into_iter().flat_map(|it| (1..=100).map(move |to| (it, to)))
    {
        let mut model = Model::with(hashes(0..waiting));
        (0..tries).for_each(|_| model.try_block(|_| false));
        model.drain(|_| true);
        assert_eq!(model.convicted, [], "{waiting} waited for {tries} blocks");
    }
}

/// Bug 4058.
#[test]
fn many_culprits_keep_nobody_else_waiting() {
    let culprits = hashes(0..60);
    let passes = |block: &[H256]| !block.iter().any(|it| culprits.contains(it));
    let mut model = Model::with(hashes(0..61));
    // The block of them all, and the empty one.
    (0..2).for_each(|_| model.try_block(passes));
    for newcomer in hashes(100..400) {
        model.pool.push(newcomer);
        (0..2).for_each(|_| model.try_block(passes));
        assert!(!model.pool.contains(&newcomer));
    }
    model.convicted.sort();
    assert_eq!((model.convicted, model.pool), (culprits, vec![]));
}
