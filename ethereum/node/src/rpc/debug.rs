//! Raw blocks, and traces.

use super::calls::CALL_LIMIT;
use super::params::{Data, Named, Params};
use super::{Error, Result, View};
use crate::block::{Machine, state::State};
use crate::chain::Mined;
use ethrex_common::tracing::PrestateResult;
use ethrex_common::types::Block;
use ethrex_crypto::NativeCrypto;
use ethrex_rlp::encode::RLPEncode;
use ethrex_vm::{Evm, EvmError};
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

    fn run(&self, vm: &mut Evm, block: &Block, at: usize) -> std::result::Result<Value, EvmError> {
        let Options { only_top_call, with_log, diff_mode } = self.tracer_config;
        Ok(match self.tracer {
            Tracer::Calls => json!(vm.trace_tx_calls(block, at, only_top_call, with_log)?.first()),
            Tracer::Prestate => match vm.trace_tx_prestate(block, at, diff_mode, false)? {
                PrestateResult::Prestate(before) => json!(before),
                PrestateResult::Diff(both) => json!(both),
            },
        })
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
        let mut machine = Machine::new(Arc::new(State::after(&self.chain.store, &parent)));
        let run = |vm: &mut Evm| {
            vm.rerun_block(&mined.block, Some(some.start))?;
            Ok((
                some.map(|at| how.run(vm, &mined.block, at))
                    .collect::<std::result::Result<_, _>>()?,
                0,
            ))
        };
        Ok(machine.within(CALL_LIMIT, run).map_err(Error::refused)?.0)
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
