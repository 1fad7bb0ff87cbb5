//! Reads of an account.

use super::params::{Data, Named, Params};
use super::{Error, Result, View, quantity};
use crate::block::state::State;
use bytes::Bytes;
use ethrex_common::{Address, H256, U256};
use ethrex_levm::db::Database;
use serde_json::json;

const MAX_PROVEN_SLOTS: usize = 1024;

fn word(number: U256) -> H256 {
    H256(number.to_big_endian())
}

impl View<'_> {
    fn state(&self, params: &Params, at: usize) -> Result<State> {
        Ok(State::after(&self.chain.store, &self.header(params.block(at)?)?))
    }

    pub(super) fn balance(&self, params: &Params) -> Result {
        Ok(quantity(self.state(params, 1)?.account(params.get(0)?)?.balance))
    }

    pub(super) fn nonce(&self, params: &Params) -> Result {
        let address = params.get(0)?;
        if params.block(1)? != Named::Pending {
            return Ok(quantity(self.state(params, 1)?.account(address)?.nonce));
        }
        self.demand_current()?;
        let pool = self.chain.pool.lock();
        let (queued, head) = (pool.next_nonce(address), pool.head.clone());
        drop(pool);
        let built = || State::after(&self.chain.store, &head).account(address).map(|it| it.nonce);
        Ok(quantity(queued.map_or_else(built, Ok)?))
    }

    pub(super) fn code(&self, params: &Params) -> Result {
        let state = self.state(params, 1)?;
        Ok(json!(Data(state.code(state.account(params.get(0)?)?.code_hash)?)))
    }

    pub(super) fn storage(&self, params: &Params) -> Result {
        let (address, slot) = (params.get(0)?, word(params.get(1)?));
        Ok(json!(word(self.state(params, 2)?.get_storage_value(address, slot)?)))
    }

    /// EIP-1186.
    pub(super) fn proof(&self, params: &Params) -> Result {
        let (address, slots): (Address, Vec<U256>) = (params.get(0)?, params.get(1)?);
        if slots.len() > MAX_PROVEN_SLOTS {
            return Err(Error::new(Error::LIMIT, format_args!("over {MAX_PROVEN_SLOTS} slots")));
        }
        let state = self.state(params, 2)?;
        let spelt = |nodes: Vec<Bytes>| nodes.into_iter().map(Data).collect::<Vec<_>>();
        let slots = slots.into_iter().enumerate().map(|(at, slot)| {
            // As in geth, a whole word stays one, and a shorter key is a number.
            let whole = params.0[1][at].as_str().is_some_and(|key| key.len() == 66);
            Ok(json!({
                "key": if whole { json!(word(slot)) } else { json!(slot) },
                "value": state.get_storage_value(address, word(slot))?,
                "proof": spelt(state.proof(address, Some(word(slot)))?),
            }))
        });
        let account = state.account(address)?;
        Ok(json!({
            "address": address,
            "accountProof": spelt(state.proof(address, None)?),
            "balance": account.balance,
            "codeHash": account.code_hash,
            "nonce": quantity(account.nonce),
            "storageHash": account.storage_root,
            "storageProof": slots.collect::<Result<Vec<_>>>()?,
        }))
    }
}
