//! Runs a transaction that is not sent.

use super::params::{Data, Named, Params};
use super::{Error, Result, View, quantity};
use crate::block::{Machine, Misfit, cost::Cost, state::State};
use crate::producer::now_s;
use ethrex_common::constants::POST_OSAKA_GAS_LIMIT_CAP;
use ethrex_common::types::{BlockHeader, Code, GenericTransaction};
use ethrex_common::{Address, H256, U256};
use ethrex_crypto::NativeCrypto;
use ethrex_vm::{Evm, ExecutionResult};
use serde::Deserialize;
use serde_json::{Map, Value, json};
use std::{collections::HashMap, sync::Arc};

/// A call need not fit a block, but it should not fill the node's memory.
pub const CALL_LIMIT: Cost = Cost { ns: 10_000_000_000, bytes: 64 << 20 };
/// An estimate may be this fraction too high.
const ESTIMATE_SLACK: u64 = 64;

/// What a caller pretends of an account.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct Override {
    balance: Option<U256>,
    nonce: Option<U256>,
    code: Option<Data>,
    /// In place of all its storage.
    state: Option<HashMap<H256, U256>>,
    state_diff: Option<HashMap<H256, U256>>,
}

struct Call {
    tx: GenericTransaction,
    header: BlockHeader,
    state: Arc<State>,
    overrides: HashMap<Address, Override>,
}

impl Call {
    fn machine(&self) -> Result<Machine> {
        let mut machine = Machine::new(self.state.clone());
        for (address, pretended) in &self.overrides {
            pretend(&mut machine.vm, *address, pretended)?;
        }
        Ok(machine)
    }

    fn run(&self, gas: u64, limit: Cost) -> Result<std::result::Result<ExecutionResult, Misfit>> {
        let tx = GenericTransaction { gas: Some(gas), ..self.tx.clone() };
        let outcome = self.machine()?.within(limit, |vm| {
            let result = vm.simulate_tx_from_generic(&tx, &self.header)?;
            let gas = result.gas_used() + result.gas_refunded();
            Ok((result, gas))
        });
        Ok(outcome.map(|(result, _)| result))
    }

    fn succeed(&self, gas: u64, limit: Cost) -> Result<ExecutionResult> {
        match self.run(gas, limit)?.map_err(Error::refused)? {
            ExecutionResult::Revert { output, .. } => {
                let said = reason(&output).map(|text| format!(": {text}")).unwrap_or_default();
                let error = Error::new(Error::REVERTED, format_args!("execution reverted{said}"));
                Err(Error { data: Some(json!(Data(output))), ..error })
            }
            ExecutionResult::Halt { reason, .. } => Err(Error::refused(reason)),
            success => Ok(success),
        }
    }

    /// The most that the sender has named, and can pay for.
    fn most_gas(&self) -> Result<u64> {
        let most = self.tx.gas.unwrap_or(u64::MAX).min(POST_OSAKA_GAS_LIMIT_CAP);
        let price = self.tx.gas_price.max(self.tx.max_fee_per_gas.unwrap_or_default().into());
        let balance = self.machine()?.vm.db.get_account(self.tx.from)?.info.balance;
        let paid = balance.checked_sub(self.tx.value).and_then(|rest| rest.checked_div(price));
        Ok(paid.map_or(most, |paid| paid.min(most.into()).as_u64()))
    }
}

/// The text of Solidity's `Error(string)`.
fn reason(output: &[u8]) -> Option<&str> {
    let (words, rest) = output.strip_prefix(&[0x08, 0xc3, 0x79, 0xa0])?.split_at_checked(64)?;
    str::from_utf8(rest.get(..U256::from_big_endian(&words[32..]).try_into().ok()?)?).ok()
}

fn pretend(vm: &mut Evm, address: Address, pretended: &Override) -> Result<()> {
    let code = pretended.code.clone().map(|code| Code::from_bytecode(code.0, &NativeCrypto));
    vm.db.codes.extend(code.clone().map(|code| (code.hash, code)));
    let account = vm.db.get_account_mut(address)?;
    let info = &mut account.info;
    info.balance = pretended.balance.unwrap_or(info.balance);
    info.nonce = pretended.nonce.map_or(Ok(info.nonce), u64::try_from).map_err(Error::params)?;
    info.code_hash = code.map_or(info.code_hash, |code| code.hash);
    account.exists = true;
    if pretended.state.is_some() {
        // The EVM then takes every other slot for zero.
        account.mark_destroyed();
        account.mark_modified();
    }
    account.storage.extend(pretended.state.iter().chain(&pretended.state_diff).flatten());
    Ok(())
}

impl View<'_> {
    fn prepare(&self, params: &Params) -> Result<Call> {
        if params.0.get(3).is_some_and(|overrides| !overrides.is_null()) {
            return Err(Error::params("overrides of the block are not supported"));
        }
        let mut fields: Map<String, Value> = params.get(0)?;
        fields.retain(|_, value| !value.is_null());
        fields.entry("to").or_insert(Value::Null);
        let tx: GenericTransaction = Params(vec![fields.into()]).get(0)?;
        // ethrex adds these without a check.
        let tip = tx.max_priority_fee_per_gas.unwrap_or_default();
        if tip > u64::MAX / 2 {
            return Err(Error::params("max priority fee per gas is too high"));
        }
        let (named, store) = (params.block(1)?, &self.chain.store);
        let mut header = self.header(named)?;
        let state = Arc::new(State::after(store, &header));
        if named == Named::Pending {
            (header.number, header.timestamp) = (header.number + 1, header.timestamp.max(now_s()));
        }
        let overrides = params.get::<Option<_>>(2)?.unwrap_or_default();
        Ok(Call { tx, header, state, overrides })
    }

    pub(super) fn call(&self, params: &Params) -> Result {
        let call = self.prepare(params)?;
        Ok(json!(Data(call.succeed(call.most_gas()?, CALL_LIMIT)?.output())))
    }

    /// It also refuses what no block could hold, so that the sender learns of that.
    pub(super) fn estimate_gas(&self, params: &Params) -> Result {
        let mut call = self.prepare(params)?;
        // The transaction will run in a later block, where it may take another path.
        if params.block(1)? == Named::Latest {
            call.header.number += 1;
            call.header.timestamp = call.header.timestamp.max(now_s());
        }
        let share = self.node.producer.as_ref().and_then(|producer| producer.share());
        let mut enough = call.most_gas()?;
        let result = call.succeed(enough, share.unwrap_or(CALL_LIMIT))?;
        let spent = result.gas_used() + result.gas_refunded();
        // Most need just what they spend, or that and the part which a call withholds.
        let mut guesses = [spent, (spent + 2300) * 64 / 63].into_iter();
        let mut too_little = spent.saturating_sub(1);
        while enough.saturating_sub(too_little) > (enough / ESTIMATE_SLACK).max(1) {
            let guess = guesses.find(|gas| (too_little + 1..enough).contains(gas));
            let gas = guess.unwrap_or(too_little.midpoint(enough).min(2 * too_little + 1));
            match call.run(gas, CALL_LIMIT)? {
                Ok(result) if result.is_success() => enough = gas,
                Err(Misfit::Fault(fault)) => return Err(fault.into()),
                _ => too_little = gas,
            }
        }
        Ok(quantity(enough))
    }

    pub(super) fn access_list(&self, params: &Params) -> Result {
        let call = self.prepare(params)?;
        let tx = GenericTransaction { gas: Some(call.most_gas()?), ..call.tx.clone() };
        let run = |vm: &mut Evm| Ok((vm.create_access_list(&tx, &call.header)?, 0));
        let ((gas, list, error), _) =
            call.machine()?.within(CALL_LIMIT, run).map_err(Error::refused)?;
        let list =
            list.iter().map(|(address, keys)| json!({ "address": address, "storageKeys": keys }));
        let mut answer =
            json!({ "accessList": list.collect::<Vec<_>>(), "gasUsed": quantity(gas) });
        if let Some(error) = error {
            answer["error"] = error.into();
        }
        Ok(answer)
    }
}
