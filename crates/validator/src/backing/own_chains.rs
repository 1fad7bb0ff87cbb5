//! The chains that this validator may back. Among 600 that is one in thirty, and its ticks need visit no others.

use crate::context::Context;
use lattice_protocol::ChainName;

#[derive(Default)]
pub struct OwnChains {
    /// The period and the number of chains for which they were drawn.
    drawn_for: Option<(u64, usize)>,
    names: Vec<ChainName>,
}

impl OwnChains {
    pub fn get(&mut self, ctx: &Context) -> &[ChainName] {
        let now = (ctx.state.period(), ctx.state.chain_count());
        if self.drawn_for.replace(now) != Some(now) {
            let is_own = |name: &&ChainName| ctx.state.may_back(&ctx.validator_set, name, ctx.me);
            self.names = ctx.state.chains().map(|it| &it.name).filter(is_own).cloned().collect();
        }
        &self.names
    }
}

#[cfg(test)]
#[test]
fn they_follow_the_groups_from_period_to_period() {
    use crate::harness::Harness;
    use lattice_relay::testing::chain;
    let (mut h, mut own, mut seen) = (Harness::new(40), OwnChains::default(), [false; 2]);
    while seen != [true; 2] {
        let may_back = h.ctx.state.may_back(&h.ctx.validator_set, &chain(0), h.ctx.me);
        assert_eq!(own.get(&h.ctx).contains(&chain(0)), may_back);
        seen[usize::from(may_back)] = true;
        h.net.idle(1);
        h.follow();
    }
}
