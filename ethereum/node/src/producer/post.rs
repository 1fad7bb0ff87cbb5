//! Hands each built block to the gateway, in order, and again until it is final or lost.
//!
//! A transaction cannot run twice, so it is always safe to build another block on the same parent.
//! Whichever of them becomes final, [`crate::follow`] takes that one.

use super::{Producer, now_s};
use crate::chain::Line;
use crate::gateway::{Patience, Post, Problem, code_of};
use anyhow::Result;
use ethrex_common::H256;
use ethrex_crypto::NativeCrypto;
use lattice_evm_rules::CLOCK_SLACK_S;
use lattice_protocol::BlockId;
use std::time::{Duration, Instant};

/// After this long without a new final block, the gateway is asked what has become of the next.
const OVERDUE: Duration = Duration::from_secs(1);
/// The first failure may be the network's, such as a change of validators.
const MAX_FAILURES: u32 = 2;

fn parent_id(line: &Line, position: usize) -> Option<BlockId> {
    position.checked_sub(1).map_or(Some(line.final_id), |parent| line.pending[parent].id)
}

impl Producer {
    pub fn post(&self) -> Result<()> {
        let mut patience = Patience::default();
        loop {
            let mut line = self.chain.line.lock();
            let first = line.pending.iter().position(|it| it.id.is_none());
            let Some((position, parent)) = first.and_then(|at| Some((at, parent_id(&line, at)?)))
            else {
                self.chain.changed.wait(&mut line);
                continue;
            };
            let block = &line.pending[position];
            let (hash, body, number) =
                (block.header.hash(), block.body.clone(), block.header.number);
            // One that has failed may have been too slow, and gets all that the chain has.
            let has_failed = block.failures > 0;
            let terms = self.terms.lock().filter(|_| !has_failed);
            let cpu_ms = terms.map(|terms| block.cost.declared_ms(terms.budget));
            drop(line);
            let start = Instant::now();
            let answer =
                self.gateway.post(&Post { parent, number, head: hash, body, cpu_ms, has_failed });
            tracing::debug!(number, took = ?start.elapsed(), "posted");
            if let Some(error) = self.heed(hash, parent, answer)? {
                patience.bear(&format!("post block {number}"), &error);
            }
        }
    }

    /// Gives the answer back if the post is to be repeated.
    fn heed(
        &self,
        hash: H256,
        parent: BlockId,
        answer: Result<crate::gateway::Status>,
    ) -> Result<Option<anyhow::Error>> {
        let line = &mut *self.chain.line.lock();
        let current = line.position(hash).filter(|&at| parent_id(line, at) == Some(parent));
        let Some(position) = current else { return Ok(None) };
        let error = match answer {
            Ok(status) if let Some(why) = status.failure() => {
                return self.failed(line, position, &why).map(|()| None);
            }
            Ok(status) => return self.chain.accept(line, position, status.id).map(|()| None),
            Err(error) => error,
        };
        let too_large = error.downcast_ref().is_some_and(|it: &Problem| it.status == 413);
        match code_of(&error) {
            "invalid-block" => self.give_up(line, position, &error.to_string())?,
            _ if too_large => self.give_up(line, position, &error.to_string())?,
            "block-failed" | "too-slow" => self.failed(line, position, &error.to_string())?,
            // The gateway has lost its disk. A failed ancestor is left to `watch_posts`, which counts.
            "unknown-parent" => line.forget_ids(),
            _ => {}
        }
        Ok(Some(error))
    }

    /// A block can fail after the gateway took it, and a gateway can lose its disk.
    pub fn watch_posts(&self) -> Result<()> {
        let first = || self.chain.line.lock().pending.front().and_then(|it| it.id);
        loop {
            let before = first();
            std::thread::sleep(OVERDUE);
            let Some(id) = first().filter(|id| Some(*id) == before) else { continue };
            let status = self.gateway.status(id);
            let line = &mut *self.chain.line.lock();
            if line.pending.front().and_then(|it| it.id) != Some(id) {
                continue;
            }
            match status {
                Ok(status) if let Some(why) = status.failure() => self.failed(line, 0, &why)?,
                Err(error) if code_of(&error) == "unknown-block" => line.forget_ids(),
                _ => continue,
            }
            self.chain.changed.notify_all();
        }
    }

    fn failed(&self, line: &mut Line, position: usize, why: &str) -> Result<()> {
        line.forget_ids();
        let block = &mut line.pending[position];
        block.failures += 1;
        if block.failures >= MAX_FAILURES {
            return self.give_up(line, position, why);
        }
        tracing::warn!(number = block.header.number, "posting a block again, after this: {why}");
        Ok(())
    }

    fn give_up(&self, line: &mut Line, position: usize, why: &str) -> Result<()> {
        let block = &line.pending[position].mined.block;
        tracing::warn!(
            number = block.header.number,
            "building another block in place of this: {why}"
        );
        // One that has waited out an outage is off the clock, which is no transaction's fault.
        if now_s().saturating_sub(block.header.timestamp) < CLOCK_SLACK_S * 2 / 3 {
            let hashes = block.body.transactions.iter().map(|tx| tx.hash(&NativeCrypto));
            self.inquiry.lock().refused(block.header.number, hashes.collect());
        }
        self.chain.roll_back(line, position)
    }
}
