//! Transactions that are not final yet. One stays here while its block is pending, so a rollback
//! loses none.

mod admit;

pub use admit::admit;

use anyhow::{Result, ensure};
use ethrex_common::types::{BlockHeader, Transaction, TxType};
use ethrex_common::{Address, H256, U256};
use ethrex_crypto::NativeCrypto;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// ethrex knows later types, which are not Ethereum's.
pub const LAST_TYPE: u8 = TxType::EIP7702 as u8;
/// About 100,000 transfers.
const MAX_BYTES: usize = 128 << 20;
/// What the pool spends on a transaction beyond its encoding.
const OVERHEAD_BYTES: usize = 1200;
const MAX_NONCES_AHEAD: u64 = 4096;
const MAX_ARRIVALS: usize = 100_000;
/// A transaction that no block can hold pays no fee, so its sender pays by waiting.
const BAN: Duration = Duration::from_secs(60);

pub struct Pooled {
    pub tx: Transaction,
    pub hash: H256,
    pub sender: Address,
    /// Among equal tips, the earlier goes first.
    pub order: u64,
    bytes: usize,
}

impl Pooled {
    fn new(tx: Transaction, sender: Address) -> Self {
        static COUNT: AtomicU64 = AtomicU64::new(0);
        let (hash, bytes) = (tx.hash(&NativeCrypto), tx.encode_canonical_len() + OVERHEAD_BYTES);
        Self { tx, hash, sender, order: COUNT.fetch_add(1, Relaxed), bytes }
    }

    /// None if it cannot pay the base fee.
    pub fn tip(&self, base_fee: Option<u64>) -> Option<U256> {
        self.tx.effective_gas_tip(base_fee)
    }
}

#[derive(Default)]
struct Queue {
    /// The sender's nonce after the head. Lower ones are in pending blocks.
    next: u64,
    by_nonce: BTreeMap<u64, Arc<Pooled>>,
}

impl Queue {
    /// Those that wait, up to the first gap.
    fn waiting(&self) -> impl Iterator<Item = &Arc<Pooled>> {
        let counted = self.by_nonce.range(self.next..).zip(self.next..);
        counted.map_while(|((nonce, pooled), wanted)| (*nonce == wanted).then_some(pooled))
    }

    fn ready(&self, base_fee: Option<u64>) -> impl Iterator<Item = &Arc<Pooled>> {
        self.waiting().take_while(move |pooled| pooled.tip(base_fee).is_some())
    }
}

pub struct Pool {
    /// The newest block that is built.
    pub head: Arc<BlockHeader>,
    senders: HashMap<Address, Queue>,
    by_hash: HashMap<H256, Arc<Pooled>>,
    bytes: usize,
    /// The highest tip for which room has been sought since the head was built.
    swept_for: Option<U256>,
    banned: HashMap<Address, Instant>,
    /// The newest hashes, and how many have come in all.
    arrivals: (VecDeque<H256>, u64),
}

impl Pool {
    pub fn new(head: Arc<BlockHeader>) -> Self {
        let (senders, by_hash, banned, arrivals) = Default::default();
        Self { head, senders, by_hash, bytes: 0, swept_for: None, banned, arrivals }
    }

    pub fn get(&self, hash: H256) -> Option<Arc<Pooled>> {
        self.by_hash.get(&hash).cloned()
    }

    /// The nonce after all of a sender's transactions, if it has any here.
    pub fn next_nonce(&self, sender: Address) -> Option<u64> {
        self.senders.get(&sender).map(|queue| queue.next + queue.waiting().count() as u64)
    }

    /// Each sender's transactions that could go into the next block, in order.
    pub fn ready(&self, base_fee: Option<u64>) -> Vec<VecDeque<Arc<Pooled>>> {
        let all = self.senders.values().map(|queue| queue.ready(base_fee).cloned().collect());
        all.filter(|ready: &VecDeque<_>| !ready.is_empty()).collect()
    }

    pub fn has_ready(&self, base_fee: Option<u64>) -> bool {
        self.senders.values().any(|queue| queue.ready(base_fee).next().is_some())
    }

    pub fn arrived(&self) -> u64 {
        self.arrivals.1
    }

    /// What has come since `arrived` gave `count`, as far as that is remembered.
    pub fn arrivals_since(&self, count: u64) -> Vec<H256> {
        let (hashes, arrived) = &self.arrivals;
        hashes.range(hashes.len().saturating_sub((arrived - count) as usize)..).copied().collect()
    }

    fn check(&self, new: &Pooled, next: u64) -> Result<()> {
        let nonce = new.tx.nonce();
        ensure!(!self.by_hash.contains_key(&new.hash), "already known");
        ensure!(nonce >= next, "nonce too low: next nonce {next}, tx nonce {nonce}");
        let near = nonce - next < MAX_NONCES_AHEAD;
        ensure!(near, "nonce too high: next nonce {next}, tx nonce {nonce}");
        let free = self.banned.get(&new.sender).is_none_or(|since| since.elapsed() > BAN);
        ensure!(free, "no block could hold this sender's last transaction: wait a minute");
        if let Some(old) = self.senders.get(&new.sender).and_then(|it| it.by_nonce.get(&nonce)) {
            let raised = |fee: fn(&Transaction) -> U256| {
                fee(&new.tx) > fee(&old.tx) && fee(&new.tx) * 10 >= fee(&old.tx) * 11
            };
            let both = raised(Transaction::gas_fee_cap) && raised(Transaction::gas_tip_cap);
            ensure!(both, "replacement transaction underpriced");
        }
        Ok(())
    }

    fn add(&mut self, new: Arc<Pooled>, next: u64) -> Result<()> {
        if self.bytes > MAX_BYTES {
            self.make_room(new.tip(self.head.base_fee_per_gas).unwrap_or_default());
        }
        ensure!(self.bytes <= MAX_BYTES, "txpool is full");
        if self.arrivals.0.len() == MAX_ARRIVALS {
            self.arrivals.0.pop_front();
        }
        self.arrivals.0.push_back(new.hash);
        self.arrivals.1 += 1;
        self.insert(new).next = next;
        Ok(())
    }

    fn insert(&mut self, new: Arc<Pooled>) -> &mut Queue {
        self.bytes += new.bytes;
        self.by_hash.insert(new.hash, new.clone());
        let queue = self.senders.entry(new.sender).or_default();
        if let Some(old) = queue.by_nonce.insert(new.tx.nonce(), new) {
            self.bytes -= old.bytes;
            self.by_hash.remove(&old.hash);
        }
        queue
    }

    /// What cannot run now pays nothing, so it all gives way. Then lower tips do, for a tenth.
    fn make_room(&mut self, tip: U256) {
        if self.swept_for.is_some_and(|swept| tip <= swept * 2) {
            return;
        }
        self.swept_for = Some(tip);
        let base_fee = self.head.base_fee_per_gas;
        let (mut stuck, mut cheaper) = (vec![], vec![]);
        for (&sender, queue) in &self.senders {
            stuck.push((sender, queue.next + queue.ready(base_fee).count() as u64));
            let tips = queue.ready(base_fee).map(|it| (it.tip(base_fee), sender, it.tx.nonce()));
            cheaper.extend(tips.filter(|it| it.0 < Some(tip)));
        }
        stuck.into_iter().for_each(|(sender, from)| self.remove(sender, from..));
        cheaper.sort_unstable_by_key(|&(tip, _, nonce)| (tip, u64::MAX - nonce));
        for (_, sender, from) in cheaper {
            if self.bytes > MAX_BYTES / 10 * 9 {
                self.remove(sender, from..);
            }
        }
    }

    fn remove(&mut self, sender: Address, nonces: impl std::ops::RangeBounds<u64>) {
        let Some(queue) = self.senders.get_mut(&sender) else { return };
        for (_, old) in queue.by_nonce.extract_if(nonces, |_, _| true) {
            self.bytes -= old.bytes;
            self.by_hash.remove(&old.hash);
        }
        if queue.by_nonce.is_empty() {
            self.senders.remove(&sender);
        }
    }

    /// Drops a transaction that cannot run, and its sender's later ones.
    pub fn evict(&mut self, hash: H256, ban: bool) {
        let Some(pooled) = self.get(hash) else { return };
        self.remove(pooled.sender, pooled.tx.nonce()..);
        if ban {
            self.banned.retain(|_, since| since.elapsed() <= BAN);
            self.banned.insert(pooled.sender, Instant::now());
        }
    }

    pub fn built(
        &mut self,
        head: Arc<BlockHeader>,
        all: &[Transaction],
        nonces: &[(Address, u64)],
    ) {
        (self.head, self.swept_for) = (head, None);
        for tx in all {
            if !self.by_hash.contains_key(&tx.hash(&NativeCrypto)) {
                self.insert(Arc::new(Pooled::new(tx.clone(), sender_of(tx))));
            }
        }
        for (address, nonce) in nonces {
            if let Some(queue) = self.senders.get_mut(address) {
                queue.next = *nonce;
            }
        }
    }

    pub fn finalized(&mut self, all: &[Transaction]) {
        all.iter().for_each(|tx| self.remove(sender_of(tx), ..=tx.nonce()));
    }

    pub fn rewind(
        &mut self,
        head: Arc<BlockHeader>,
        nonce: impl Fn(Address) -> Result<u64>,
    ) -> Result<()> {
        self.head = head;
        for (sender, queue) in &mut self.senders {
            queue.next = nonce(*sender)?;
        }
        Ok(())
    }
}

fn sender_of(tx: &Transaction) -> Address {
    tx.sender(&NativeCrypto).expect("a block's transactions have senders")
}
