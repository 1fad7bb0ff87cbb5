//! Raw blocks, and traces.

use super::params::{Data, Named, Params};
use super::{Error, Result, View, prestate, server::MAX_ANSWER_BYTES};
use crate::block::{simulation::Simulation, state::State};
use crate::chain::Mined;
use ethrex_crypto::NativeCrypto;
use ethrex_rlp::encode::RLPEncode;
use ethrex_vm::Evm;
use serde::Deserialize;
use serde_json::{Value, json};
use std::sync::Arc;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Tracing {
    tracer: Tracer,
    #[serde(default)]
    tracer_config: Options,
}

/// geth's usual tracer lists every opcode, which can take gigabytes.
#[derive(Deserialize)]
enum Tracer {
    #[serde(rename = "callTracer")]
    Calls,
    #[serde(rename = "prestateTracer")]
    Prestate,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Options {
    only_top_call: bool,
    with_log: bool,
    diff_mode: bool,
}

impl Tracing {
    fn of(params: &Params) -> Result<Self> {
        let named = params.get::<Option<Self>>(1)?;
        named.ok_or_else(|| Error::params("name the tracer `callTracer` or `prestateTracer`"))
    }
}

fn raw(bytes: Vec<u8>) -> Value {
    json!(Data(bytes.into()))
}

impl View<'_> {
    pub(super) fn raw_header(&self, params: &Params) -> Result {
        Ok(raw(self.header(params.get(0)?)?.encode_to_vec()))
    }

    pub(super) fn raw_block(&self, params: &Params) -> Result {
        self.about(params, |mined| Ok(raw(mined.block.encode_to_vec())))
    }

    pub(super) fn raw_receipts(&self, params: &Params) -> Result {
        self.about(params, |mined| {
            Ok(mined
                .receipts
                .iter()
                .map(|it| raw(it.encode_inner_with_bloom(&NativeCrypto)))
                .collect())
        })
    }

    fn traces(
        &self,
        mined: &Mined,
        some: std::ops::Range<usize>,
        how: &Tracing,
    ) -> Result<Vec<Value>> {
        let parent = self.header(Named::Hash(mined.block.header.parent_hash))?;
        let (store, block) = (&self.chain.store, &mined.block);
        let (Options { only_top_call, with_log, diff_mode }, mut bytes) = (&how.tracer_config, 0);
        let mut bounded = |trace: Value| {
            bytes += trace.to_string().len();
            (bytes <= MAX_ANSWER_BYTES)
                .then_some(trace)
                .ok_or(Error::new(Error::LIMIT, "response too large"))
        };
        match how.tracer {
            Tracer::Calls => {
                let state = Arc::new(State::after(store, &parent));
                let mut vm = Evm::new_from_db_for_l1(state, Arc::new(NativeCrypto));
                vm.rerun_block(block, Some(some.start))?;
                let trace = |at| {
                    bounded(json!(vm.trace_tx_calls(block, at, *only_top_call, *with_log)?.first()))
                };
                some.map(trace).collect()
            }
            Tracer::Prestate => {
                let (mut simulation, all) =
                    (Simulation::new(store, &parent, &block.header)?, &block.body.transactions);
                for tx in &all[..some.start] {
                    prestate::apply(&mut simulation, tx, |_, _| Ok(()))?;
                }
                let trace = |tx| {
                    prestate::apply(&mut simulation, tx, |it, read| {
                        prestate::trace(it, read, *diff_mode)
                    })
                };
                all[some].iter().map(trace).map(|trace| bounded(trace?)).collect()
            }
        }
    }

    pub(super) fn trace_transaction(&self, params: &Params) -> Result {
        let Some((mined, at)) = self.place(params.hash(0)?)? else {
            return self.demand_current().and(Err(Error::refused("transaction not found")));
        };
        Ok(self.traces(&mined, at..at + 1, &Tracing::of(params)?)?.remove(0))
    }

    pub(super) fn trace_block(&self, params: &Params) -> Result {
        let mined = self.mined(params.get(0)?)?.ok_or(Error::refused("block not found"))?;
        let all = &mined.block.body.transactions;
        let traces = self.traces(&mined, 0..all.len(), &Tracing::of(params)?)?.into_iter().zip(all);
        Ok(traces
            .map(|(trace, tx)| json!({ "txHash": tx.hash(&NativeCrypto), "result": trace }))
            .collect())
    }
}
