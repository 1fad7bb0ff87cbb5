//! A budget that all clients share, and of which no single address can take all.

use crate::bucket::Bucket;
use std::{collections::BTreeMap, net::IpAddr};

const BURST_US: u64 = 1_000_000;
/// Only modest addresses get this much more.
const RESERVE_US: u64 = BURST_US / 2;
/// An address is modest while it takes under one part in so many.
const SHARES: u64 = 16;

tokio::task_local! {
    /// The address for whose read this task calls a [`Handle`](crate::Handle).
    pub static READER: IpAddr;
}

#[derive(Default)]
pub struct Commons {
    all: Bucket,
    /// Only those that were served in the last seconds.
    each: BTreeMap<IpAddr, Bucket>,
}

impl Commons {
    /// What is not for a `client` is free.
    pub fn take(&mut self, client: Option<IpAddr>, now_ms: u64, price_us: u64) -> bool {
        let (Some(client), now) = (client, now_ms * 1000) else { return true };
        let debt = |it: &Bucket| it.wait(now, 0, 0);
        let own = self.each.get(&client).map_or(0, debt);
        let reserve = if own < RESERVE_US { RESERVE_US } else { 0 };
        let is_served = self.all.take(now, price_us, BURST_US + reserve);
        if is_served && own < 2 * BURST_US {
            self.each.retain(|_, it| debt(it) > 0);
            self.each.entry(client).or_default().charge(now, SHARES * price_us);
        }
        is_served
    }
}
