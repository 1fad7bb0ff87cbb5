//! Has rules compiled as soon as the relay chain has them, so that their first block is not interpreted.

use crate::Config;
use lattice_sandbox::Sandbox;
use lattice_validator::{Handle, sandbox_rules};
use std::convert::Infallible;

pub(crate) async fn ahead_of_blocks(config: &Config, validator: Handle) -> Infallible {
    let Some(sandbox) = Sandbox::own() else { return std::future::pending().await };
    sandbox.keep_code_in(config.compiled.clone().unwrap_or_else(|| config.data.join("compiled")));
    let mut relay_blocks = validator.subscribe();
    loop {
        let state = validator.state();
        let all = state.chains().flat_map(|chain| chain.all_rules());
        let all = all.chain(state.awaited_rules()).map(|it| sandbox_rules(it));
        sandbox.expect(all.filter(|rules| !rules.module.is_empty()).collect());
        drop(state);
        // Only the newest state matters, and the handle keeps the sender.
        _ = relay_blocks.recv().await;
    }
}
