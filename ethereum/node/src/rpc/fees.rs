//! What gas costs.

use super::params::{Named, Params};
use super::{Error, Result, View, quantity};
use crate::{chain::Mined, producer::next_base_fee};
use ethrex_common::U256;
use serde_json::{Value, json};

/// A thousandth of a gwei.
const USUAL_TIP: u64 = 1_000_000;
/// The tips in a smaller block say nothing about what it takes to get in.
const CROWDED_TRANSACTIONS: usize = 100;
const MAX_HISTORY: u64 = 1024;
/// Tips need whole blocks, and not only headers.
const MAX_HISTORY_WITH_TIPS: u64 = 128;
const MAX_PERCENTILES: usize = 100;

/// The tip at each percentile of the block's gas.
fn tips_at(mined: &Mined, percentiles: &[f64]) -> Vec<U256> {
    let (header, all) = (&mined.block.header, &mined.block.body.transactions);
    let tip = |at: usize| all[at].effective_gas_tip(header.base_fee_per_gas).unwrap_or_default();
    let mut tips: Vec<_> = (0..all.len()).map(|at| (tip(at), mined.gas_used(at))).collect();
    tips.sort_unstable();
    let mut sum = 0;
    for (_, gas) in &mut tips {
        sum += *gas;
        *gas = sum;
    }
    let at = |percent: &f64| {
        let wanted = (header.gas_used as f64 * percent / 100.0) as u64;
        tips.iter().find(|(_, gas)| *gas >= wanted).map_or(U256::zero(), |(tip, _)| *tip)
    };
    percentiles.iter().map(at).collect()
}

impl View<'_> {
    pub(super) fn tip(&self) -> Result<U256> {
        let latest = self.mined(Named::Latest)?;
        let crowded = latest.filter(|it| it.receipts.len() >= CROWDED_TRANSACTIONS);
        let lowest = crowded.map(|mined| tips_at(&mined, &[0.0])[0]);
        Ok(lowest.unwrap_or_default().max(USUAL_TIP.into()))
    }

    /// It has room for the base fee to rise once more.
    pub(super) fn gas_price(&self) -> Result {
        let base_fee = U256::from(next_base_fee(&self.tips.latest).unwrap_or_default());
        Ok(quantity(base_fee + base_fee / 8 + self.tip()?))
    }

    pub(super) fn fee_history(&self, params: &Params) -> Result {
        let count = params.get::<u64>(0).map(U256::from).or_else(|_| params.get(0))?;
        let percentiles = params.get::<Option<Vec<f64>>>(2)?.unwrap_or_default();
        let in_range = percentiles.iter().all(|percent| (0.0..=100.0).contains(percent));
        if !in_range || !percentiles.is_sorted() || percentiles.len() > MAX_PERCENTILES {
            return Err(Error::params("invalid reward percentile"));
        }
        let most = if percentiles.is_empty() { MAX_HISTORY } else { MAX_HISTORY_WITH_TIPS };
        let newest = self.header(params.get(1)?)?;
        let oldest = (newest.number + 1).saturating_sub(count.min(most.into()).as_u64());
        let (mut fees, mut ratios, mut tips) = (vec![], vec![], vec![]);
        for named in (oldest..=newest.number).map(Named::Number) {
            let header = self.header(named)?;
            fees.push(quantity(header.base_fee_per_gas.unwrap_or_default()));
            ratios.push(header.gas_used as f64 / header.gas_limit as f64);
            if !percentiles.is_empty() {
                tips.extend(self.mined(named)?.map(|mined| tips_at(&mined, &percentiles)));
            }
        }
        fees.push(quantity(next_base_fee(&newest).unwrap_or_default()));
        let mut answer = json!({
            "oldestBlock": quantity(oldest),
            "baseFeePerBlobGas": vec![quantity(1); fees.len()],
            "baseFeePerGas": fees,
            "blobGasUsedRatio": vec![Value::from(0); ratios.len()],
            "gasUsedRatio": ratios,
        });
        if !percentiles.is_empty() {
            answer["reward"] = json!(tips);
        }
        Ok(answer)
    }
}
