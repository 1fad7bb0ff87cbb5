//! Runs a transaction that is not sent.

use super::params::{Data, Named, Params};
use super::request::{self, Override};
use super::{Error, Result, View, quantity};
use crate::block::{Misfit, calls::revert_reason, cost::Cost, simulation::Simulation};
use crate::producer::now_s;
use alloy_eips::eip2930::AccessListItem;
use ethrex_common::Address;
use ethrex_common::constants::POST_OSAKA_GAS_LIMIT_CAP;
use revm::context::TxEnv;
use revm::context::result::{ExecutionResult, HaltReason, ResultAndState};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// A call need not fit a block, but it should not fill the node's memory.
const CALL_LIMIT: Cost = Cost { ns: 10_000_000_000, bytes: 64 << 20 };
/// As in geth.
const CALL_GAS: u64 = 50_000_000;
/// An estimate may be this fraction too high.
const ESTIMATE_SLACK: u64 = 64;
/// An access list changes the gas that is left, and so may change what is read.
const ACCESS_LIST_ROUNDS: usize = 8;

struct Call {
    /// With the most gas that it may have.
    tx: TxEnv,
    simulation: Simulation,
}

impl Call {
    fn run(&mut self, gas_limit: u64, limit: Cost) -> std::result::Result<ResultAndState, Misfit> {
        self.simulation.run(TxEnv { gas_limit, ..self.tx.clone() }, limit)
    }

    fn succeed(&mut self, limit: Cost) -> Result<ExecutionResult> {
        let result = self.run(self.tx.gas_limit, limit).map_err(Error::refused)?.result;
        failure(&result).map_or(Ok(result), Err)
    }
}

fn failure(result: &ExecutionResult) -> Option<Error> {
    Some(match result {
        ExecutionResult::Success { .. } => return None,
        ExecutionResult::Revert { output, .. } => {
            let said = revert_reason(output).map(|text| format!(": {text}")).unwrap_or_default();
            let error = Error::new(Error::REVERTED, format_args!("execution reverted{said}"));
            Error { data: Some(json!(Data(output.0.clone()))), ..error }
        }
        ExecutionResult::Halt { reason: HaltReason::OutOfGas(_), .. } => {
            Error::refused("out of gas")
        }
        ExecutionResult::Halt { reason, .. } => Error::refused(reason),
    })
}

impl View<'_> {
    /// One that is `to_be_sent` will run in a later block than `latest`, where it may take another path.
    fn prepare(&self, params: &Params, to_be_sent: bool) -> Result<Call> {
        if params.0.get(3).is_some_and(|overrides| !overrides.is_null()) {
            return Err(Error::params("overrides of the block are not supported"));
        }
        let (named, store) = (params.block(1)?, &self.chain.store);
        let after = self.header(named)?;
        let base_fee = after.base_fee_per_gas.unwrap_or_default();
        let mut tx = request::transaction(params, store.config.chain_id, base_fee)?;
        let mut header = after.clone();
        if named == Named::Pending || named == Named::Latest && to_be_sent {
            (header.number, header.parent_hash) = (after.number + 1, after.hash());
            header.timestamp = after.timestamp.max(now_s());
        }
        // As in geth, one that names no fee pays none.
        header.base_fee_per_gas =
            header.base_fee_per_gas.map(|fee| fee * u64::from(tx.gas_price > 0));
        let mut simulation = Simulation::new(store, &after, &header)?;
        for (address, pretended) in
            params.get::<Option<HashMap<Address, Override>>>(2)?.unwrap_or_default()
        {
            pretended.apply(address, &mut simulation)?;
        }
        let cap =
            if to_be_sent { POST_OSAKA_GAS_LIMIT_CAP.min(header.gas_limit) } else { CALL_GAS };
        let balance = simulation.state().load_account(tx.caller)?.info.balance;
        let paid = balance
            .saturating_sub(tx.value)
            .checked_div(alloy_primitives::U256::from(tx.gas_price));
        // With less than a transfer's gas, the error would be about that, and not about the money.
        let paid = paid.map_or(cap, |paid| paid.saturating_to::<u64>().max(21_000));
        tx.gas_limit = tx.gas_limit.min(cap).min(paid);
        Ok(Call { tx, simulation })
    }

    pub(super) fn call(&self, params: &Params) -> Result {
        let output = self.prepare(params, false)?.succeed(CALL_LIMIT)?.into_output();
        Ok(json!(Data(output.unwrap_or_default().0)))
    }

    /// It also refuses what no block could hold, so that the sender learns of that.
    pub(super) fn estimate_gas(&self, params: &Params) -> Result {
        let mut call = self.prepare(params, true)?;
        let share = self.node.producer.as_ref().and_then(|producer| producer.share());
        let mut enough = call.tx.gas_limit;
        let result = call.succeed(share.unwrap_or(CALL_LIMIT)).map_err(|error| {
            let is_short =
                ["out of gas", "intrinsic gas"].iter().any(|it| error.message.starts_with(it));
            if is_short {
                Error::refused(format_args!("gas required exceeds allowance ({enough})"))
            } else {
                error
            }
        })?;
        let spent = result.gas().total_gas_spent().max(result.tx_gas_used());
        // Most need just what they spend, or that and the part which a call withholds.
        let mut guesses = [spent, (spent + 2300) * 64 / 63].into_iter();
        let mut too_little = spent.saturating_sub(1);
        while enough.saturating_sub(too_little) > (enough / ESTIMATE_SLACK).max(1) {
            let guess = guesses.find(|gas| (too_little + 1..enough).contains(gas));
            let gas = guess.unwrap_or(too_little.midpoint(enough).min(2 * too_little + 1));
            match call.run(gas, CALL_LIMIT) {
                Ok(outcome) if outcome.result.is_success() => enough = gas,
                Err(Misfit::Invalid(_)) | Ok(_) => too_little = gas,
                Err(fault) => return Err(Error::refused(fault)),
            }
        }
        Ok(quantity(enough))
    }

    pub(super) fn access_list(&self, params: &Params) -> Result {
        let mut call = self.prepare(params, true)?;
        let given = call
            .tx
            .access_list
            .iter()
            .map(|it| (it.address, it.storage_keys.iter().copied().collect()));
        let mut list: BTreeMap<_, BTreeSet<_>> = given.collect();
        for _ in 0..ACCESS_LIST_ROUNDS {
            let item = |(&address, keys): (_, &BTreeSet<_>)| AccessListItem {
                address,
                storage_keys: keys.iter().copied().collect(),
            };
            call.tx.access_list = list.iter().map(item).collect::<Vec<_>>().into();
            let outcome = call.run(call.tx.gas_limit, CALL_LIMIT).map_err(Error::refused)?;
            let before = list.clone();
            for (address, account) in outcome.state {
                let is_party = address == call.tx.caller || call.tx.kind.to() == Some(&address);
                let is_warm =
                    is_party || account.is_created() || call.simulation.is_always_warm(address);
                if !is_warm || !account.storage.is_empty() {
                    list.entry(address)
                        .or_default()
                        .extend(account.storage.into_keys().map(alloy_primitives::B256::from));
                }
            }
            if list == before {
                let spelt = list.iter().map(|(address, keys)| {
                    let keys: Value = keys.iter().map(ToString::to_string).collect();
                    json!({ "address": format!("{address:#x}"), "storageKeys": keys })
                });
                let gas = quantity(outcome.result.tx_gas_used());
                let mut answer = json!({ "accessList": spelt.collect::<Value>(), "gasUsed": gas });
                if let Some(error) = failure(&outcome.result) {
                    answer["error"] = error.message.into();
                }
                return Ok(answer);
            }
        }
        Err(Error::refused("what it reads changes with every access list"))
    }
}
