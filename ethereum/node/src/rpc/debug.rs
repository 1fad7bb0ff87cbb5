//! Raw blocks, and traces.

use super::params::{Data, Named, Params};
use super::{Error, Result, View, prestate, quantity, server::MAX_ANSWER_BYTES};
use crate::block::{calls::Calls, simulation::Simulation};
use crate::chain::Mined;
use ethrex_common::types::Transaction;
use ethrex_crypto::NativeCrypto;
use ethrex_rlp::encode::RLPEncode;
use serde::Deserialize;
use serde_json::{Value, json};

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
        let Options { only_top_call, with_log, diff_mode } = how.tracer_config;
        let mut simulation = Simulation::new(&self.chain.store, &parent, &mined.block.header)?;
        let (all, mut room) = (&mined.block.body.transactions, MAX_ANSWER_BYTES);
        for tx in &all[..some.start] {
            prestate::apply(&mut simulation, tx, |_, _| Ok(()))?;
        }
        let too_large = || Error::new(Error::LIMIT, "response too large");
        let trace = |tx: &Transaction| {
            let traced = matches!(how.tracer, Tracer::Calls).then_some(room);
            *simulation.calls() = Calls { room: traced, with_logs: with_log, frames: vec![] };
            let trace = prestate::apply(&mut simulation, tx, |simulation, outcome| {
                if traced.is_none() {
                    return prestate::trace(simulation, &outcome.state, diff_mode);
                }
                let calls = simulation.calls();
                let mut first = calls.room.and(calls.frames.pop()).ok_or_else(too_large)?;
                first["gas"] = quantity(tx.gas_limit());
                first["gasUsed"] = quantity(outcome.result.tx_gas_used());
                first.as_object_mut().filter(|_| only_top_call).map(|it| it.remove("calls"));
                Ok(first)
            })?;
            room = room.checked_sub(trace.to_string().len()).ok_or_else(too_large)?;
            Ok(trace)
        };
        all[some].iter().map(trace).collect()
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
