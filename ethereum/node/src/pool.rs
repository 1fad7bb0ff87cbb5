//! Transactions that are not final yet. One stays here while its block is pending, so a rollback
//! loses none.

mod admit;
mod journal;
mod room;

pub use admit::admit;
pub use journal::Journal;

use anyhow::{Result, ensure};
use ethrex_common::types::{BlockHeader, Transaction, TxType};
use ethrex_common::{Address, H256, U256};
use ethrex_crypto::NativeCrypto;
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

/// ethrex knows later types, which are not Ethereum's.
pub const LAST_TYPE: u8 = TxType::EIP7702 as u8;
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
    /// Its place among all that have been in a block, also in one that was rolled back.
    place: OnceLock<u64>,
    bytes: usize,
}

fn count() -> u64 {
    static COUNT: AtomicU64 = AtomicU64::new(0);
    COUNT.fetch_add(1, Relaxed)
}

impl Pooled {
    fn new(tx: Transaction, sender: Address) -> Self {
        let (hash, bytes) = (tx.hash(&NativeCrypto), tx.encode_canonical_len() + OVERHEAD_BYTES);
        Self { tx, hash, sender, order: count(), place: OnceLock::new(), bytes }
    }

    /// One that has never been in a block comes after all others.
    pub fn place(&self) -> u64 {
        self.place.get().copied().unwrap_or(u64::MAX)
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
    /// The highest tip for which too little room was found, since the head was built.
    swept_for: Option<U256>,
    banned: HashMap<Address, Instant>,
    /// The newest hashes, and how many have come in all.
    arrivals: (VecDeque<H256>, u64),
    journal: journal::Pen,
}

impl Pool {
    pub fn new(head: Arc<BlockHeader>) -> Self {
        let (senders, by_hash, banned, arrivals, journal) = Default::default();
        Self { head, senders, by_hash, bytes: 0, swept_for: None, banned, arrivals, journal }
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
                fee(&new.tx) > fee(&old.tx) && fee(&new.tx) >= fee(&old.tx) * 11 / 10
            };
            let both = raised(Transaction::gas_fee_cap) && raised(Transaction::gas_tip_cap);
            ensure!(both, "replacement transaction underpriced");
        }
        Ok(())
    }

    fn add(&mut self, new: Arc<Pooled>, next: u64) -> Result<()> {
        ensure!(self.make_room(&new, next), "txpool is full");
        self.journal.note([new.tx.encode_canonical_to_vec()])?;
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
            _ = self.journal.note([old.hash]);
        }
        queue
    }

    /// Removes a sender's transactions from this nonce on. A restart must not bring them back.
    fn drop_from(&mut self, sender: Address, nonce: u64) {
        let gone = self.senders.get(&sender).into_iter().flat_map(|it| it.by_nonce.range(nonce..));
        _ = self.journal.note(gone.map(|(_, it)| it.hash));
        self.remove(sender, nonce..);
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
        self.drop_from(pooled.sender, pooled.tx.nonce());
        if ban {
            self.banned.retain(|_, since| since.elapsed() <= BAN);
            self.banned.insert(pooled.sender, Instant::now());
        }
    }

    /// Drops those that have failed on the head, and gives their hashes. One that ran before a rollback
    /// may have paid for a later one, so that is kept for as long as the first waits.
    pub fn drop_invalid(&mut self, failed: &[Arc<Pooled>]) -> Vec<H256> {
        let hashes: HashSet<_> = failed.iter().map(|it| it.hash).collect();
        let firsts = self.senders.values().filter_map(|queue| queue.waiting().next());
        let oldest = firsts.filter(|it| !hashes.contains(&it.hash)).map(|it| it.place()).min();
        let due = failed.iter().filter(|it| oldest.is_none_or(|oldest| it.place() <= oldest));
        due.map(|it| it.hash).inspect(|hash| self.evict(*hash, false)).collect()
    }

    pub fn built(
        &mut self,
        head: Arc<BlockHeader>,
        all: &[Transaction],
        nonces: &[(Address, u64)],
    ) {
        (self.head, self.swept_for) = (head, None);
        for tx in all {
            let pooled = self.get(tx.hash(&NativeCrypto)).unwrap_or_else(|| {
                let new = Arc::new(Pooled::new(tx.clone(), sender_of(tx)));
                self.insert(new.clone());
                new
            });
            pooled.place.get_or_init(count);
        }
        for (address, nonce) in nonces {
            if let Some(queue) = self.senders.get_mut(address) {
                queue.next = *nonce;
            }
        }
    }

    /// A nonce is used up by a transaction, or by a delegation that anybody has sent.
    pub fn finalized(&mut self, nonces: &[(Address, u64)]) {
        nonces.iter().for_each(|&(address, next)| self.remove(address, ..next));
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
        _ = self.journal.note(journal::places(self.by_hash.values()));
        Ok(())
    }
}

fn sender_of(tx: &Transaction) -> Address {
    tx.sender(&NativeCrypto).expect("a block's transactions have senders")
}
