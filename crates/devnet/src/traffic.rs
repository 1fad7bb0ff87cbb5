//! A devnet's toy chains, which produce blocks by themselves.

use super::say;
use crate::Toy;
use anyhow::Result;
use lattice_client::{Client, blocking};
use lattice_protocol::ValidatorSet;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, MissedTickBehavior, interval_at};

const INTERVAL: Duration = Duration::from_secs(6);

/// A few milliseconds of work.
const ROUNDS: u32 = 500_000;

/// Each block builds on what the relay chain has, so the chain goes on after a restart or an
/// outage. `phase` is the share of an interval that passes before the first.
pub async fn produce(validator_set: Arc<ValidatorSet>, toy: Toy, phase: f64) -> Result<()> {
    let client = Client::new(validator_set);
    let mut turns = interval_at(Instant::now() + INTERVAL.mul_f64(phase), INTERVAL);
    turns.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        turns.tick().await;
        if let Err(error) = one_block(&client, toy.clone()).await {
            say(format!("       {:<12} skips a turn: {error}", toy.name));
        }
    }
}

async fn one_block(client: &Client, toy: Toy) -> Result<()> {
    let (due, chain) = (Instant::now(), client.certain_chain(&toy.name).await?);
    let (validator_set, bytes) =
        (client.validator_set().clone(), rand::random_range(10_000..1_000_000));
    let draft = blocking(move || {
        let work = toy.work(chain.included.head, bytes, ROUNDS);
        toy.draft(&validator_set, chain.included, chain.rules, work).built_from(&chain)
    })
    .await;
    client.deliver(&draft, |_| {}).await?;
    let (tip, took_s) = (draft.tip(), due.elapsed().as_secs_f64());
    let (name, kb) = (&draft.header.body.chain, bytes / 1000);
    say(format!("final  {name:<12} #{:<5} {}  {kb:>3} kB in {took_s:.2} s", tip.number, tip.id));
    Ok(())
}
