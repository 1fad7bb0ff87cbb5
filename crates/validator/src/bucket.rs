//! Token buckets: the bound on what a chain or a peer can make this validator do.

use lattice_protocol::{CREDIT_MS, ChainName, Header, PublicKey};
use lattice_relay::{Chain, SAVINGS_MS};
use std::collections::BTreeMap;

/// Prices and bursts are in units of refill time, so one number is the whole state.
#[derive(Clone, Copy, Default)]
pub struct Bucket {
    full_at: u64,
}

impl Bucket {
    /// How long until `price` can be taken from a bucket that holds `burst`.
    pub fn wait(&self, now: u64, price: u64, burst: u64) -> u64 {
        (self.full_at.saturating_sub(now) + price).saturating_sub(burst)
    }

    /// Takes `price`, even if that leaves a debt.
    pub fn charge(&mut self, now: u64, price: u64) {
        self.full_at = self.full_at.max(now) + price;
    }

    pub fn take(&mut self, now: u64, price: u64, burst: u64) -> bool {
        let allowed = self.wait(now, price, burst) == 0;
        if allowed {
            self.charge(now, price);
        }
        allowed
    }
}

/// A chain's bucket as of its last charge.
#[derive(Clone, Copy)]
struct Charged {
    bucket: Bucket,
    at: u64,
    burst_ms: u64,
    most_weight_ms: u64,
}

/// One bucket of blocks for each registered chain. It is twice as generous as the relay chain's, so
/// that it never stops a chain that the relay chain would accept.
///
/// Each block that the chain has borrowed for refills it, and a grant deepens it. So blocks that are
/// never included get no more than they did without a loan, but for that depth.
#[derive(Default)]
pub struct ChainBuckets {
    buckets: BTreeMap<ChainName, Charged>,
    /// A loan of time must not refill the disks' room, so bytes also have a bucket that no loan refills.
    bytes: BTreeMap<ChainName, (Bucket, u64)>,
    spare_bursts: u64,
}

impl ChainBuckets {
    /// Holders must take whatever backers took, however unevenly it reaches them. With buckets no
    /// deeper than the backers', a chain at its limit has each holder spend its next token on
    /// another block, and then none is saved.
    pub fn for_holders() -> Self {
        Self { spare_bursts: 1, ..Self::default() }
    }

    /// How long until this producer may bring another block.
    pub fn wait(&self, now: u64, chain: &Chain, producer: &PublicKey) -> u64 {
        // A producer caught with an invalid block leaves half of the bucket to the others.
        let bursts = self.spare_bursts + if chain.is_suspect(producer) { 1 } else { 2 };
        let (price, burst_ms) = self.terms(chain);
        let granted_ms = if chain.has_grant() { largest_grant_ms(chain) } else { 0 };
        let depth_ms = burst_ms * bursts + granted_ms * (1 + self.spare_bursts);
        let wait_ms = self.bucket(chain).wait(with_loans(now, chain), price, depth_ms);
        wait_ms.max(self.bytes(chain).wait(now, 0, self.bytes_depth_ms(chain)))
    }

    pub fn charge_for(&mut self, now: u64, chain: &Chain, header: &Header) {
        self.charge(now, chain, chain.price_ms(header));
        let mut bytes = self.bytes(chain);
        bytes.charge(now, chain.bytes_price_ms(header).div_ceil(2));
        self.bytes.insert(chain.name.clone(), (bytes, now));
    }

    /// More than the relay chain lends, and than the floor can bring at once after that.
    fn bytes_depth_ms(&self, chain: &Chain) -> u64 {
        SAVINGS_MS + (3 + self.spare_bursts) * (self.terms(chain).1 + largest_grant_ms(chain))
    }

    /// A debt from other terms is cut as that of [`Self::bucket`] is.
    fn bytes(&self, chain: &Chain) -> Bucket {
        let (Bucket { full_at }, at) = self.bytes.get(&chain.name).copied().unwrap_or_default();
        let most_ms = self.bytes_depth_ms(chain) + chain.most_weight_ms().div_ceil(2);
        Bucket { full_at: full_at.min(at + most_ms) }
    }

    /// Whether the chain can pay for a block that is saved already, and still for so many new ones.
    pub fn has_spare(&self, now: u64, chain: &Chain, new_blocks: u32) -> bool {
        let (price, burst_ms) = self.terms(chain);
        let now = with_loans(now, chain);
        self.bucket(chain).wait(now, price * (1 + u64::from(new_blocks)), 2 * burst_ms) == 0
    }

    /// A block that weighs more than an interval leaves a debt.
    fn charge(&mut self, now: u64, chain: &Chain, weight_ms: u64) {
        let now = with_loans(now, chain);
        let ((_, burst_ms), mut bucket) = (self.terms(chain), self.bucket(chain));
        bucket.charge(now, weight_ms.div_ceil(2));
        let charged = Charged { bucket, at: now, burst_ms, most_weight_ms: chain.most_weight_ms() };
        self.buckets.insert(chain.name.clone(), charged);
    }

    /// A debt from terms with a deeper bucket is cut to what empties a backer's under the present ones.
    /// One from terms with heavier blocks is cut to that and the heaviest block now, as the relay chain's is.
    /// Otherwise a higher rate or mean would stop the chain until the old debt was paid.
    fn bucket(&self, chain: &Chain) -> Bucket {
        let Some(last) = self.buckets.get(&chain.name) else { return Bucket::default() };
        let (_, burst_ms) = self.terms(chain);
        let (emptied, most_weight_ms) = (last.at + 2 * burst_ms, chain.most_weight_ms());
        let most = if burst_ms < last.burst_ms {
            emptied
        } else if most_weight_ms < last.most_weight_ms {
            emptied + most_weight_ms.div_ceil(2)
        } else {
            u64::MAX
        };
        Bucket { full_at: last.bucket.full_at.min(most) }
    }

    /// The price of a block, and that of a little more than the chain's burst.
    fn terms(&self, chain: &Chain) -> (u64, u64) {
        let (interval_ms, burst) = (chain.interval_ms, chain.burst);
        let price = u64::from(interval_ms).div_ceil(2);
        (price, price * (u64::from(burst) + 2))
    }
}

/// The time by which the chain's bucket refills.
fn with_loans(now: u64, chain: &Chain) -> u64 {
    now + chain.borrowed_ms() / 2
}

fn largest_grant_ms(chain: &Chain) -> u64 {
    CREDIT_MS.max(chain.most_weight_ms()).div_ceil(2)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_burst_and_then_the_rate() {
        let mut bucket = super::Bucket::default();
        assert_eq!((0..9).filter(|_| bucket.take(1000, 10, 40)).count(), 4);
        assert_eq!(bucket.wait(1003, 10, 40), 7);
        assert!(bucket.take(1010, 10, 40));
    }

    #[test]
    fn a_producer_that_was_caught_leaves_half_of_the_bucket_to_the_others() {
        use lattice_protocol::Verdict;
        use lattice_relay::testing::{Net, chain};
        let mut net = Net::new(10, 1);
        let serial = net.include(&chain(0));
        let voters = net.everyone().filter(|&voter| !net.block(serial).has_voted(voter));
        let votes: Vec<_> = voters.map(|v| net.votes(v, &[(serial, Verdict::Invalid)])).collect();
        net.step(&votes);
        let (chain, mut buckets) =
            (net.state.chain(&chain(0)).unwrap(), super::ChainBuckets::default());
        let [caught, other] = [net.producer.public(), net.registrar.public()].map(|producer| {
            let mut taken = 0;
            while buckets.wait(0, chain, &producer) == 0 {
                buckets.charge(0, chain, chain.interval_ms.into());
                taken += 1;
            }
            taken
        });
        assert!(caught > 0 && caught == other, "{caught} {other}");
    }

    #[test]
    fn a_higher_rate_leaves_no_debt_from_the_lower_one() {
        use lattice_relay::testing::{Net, chain};
        let net = Net::new(4, 1);
        let (mut chain, key) = (net.state.chain(&chain(0)).unwrap().clone(), net.producer.public());
        for mut buckets in [super::ChainBuckets::default(), super::ChainBuckets::for_holders()] {
            chain.interval_ms = 20_000;
            while buckets.wait(0, &chain, &key) == 0 {
                buckets.charge(0, &chain, chain.interval_ms.into());
            }
            chain.interval_ms = 200;
            for now in (100..1000).step_by(100) {
                assert_eq!(buckets.wait(now, &chain, &key), 0);
                buckets.charge(now, &chain, chain.interval_ms.into());
            }
        }
    }

    /// Bug 1024.
    #[test]
    fn a_higher_mean_leaves_no_debt_from_the_lower_one() {
        use lattice_relay::testing::{Net, chain};
        let net = Net::new(4, 1);
        let (mut chain, key) = (net.state.chain(&chain(0)).unwrap().clone(), net.producer.public());
        (chain.interval_ms, chain.burst) = (6000, 1);
        chain.reservation = lattice_protocol::Reservation::full(2000);
        for mut buckets in [super::ChainBuckets::default(), super::ChainBuckets::for_holders()] {
            chain.reservation.mean_cpu_ms = Some(5);
            buckets.charge(0, &chain, chain.most_weight_ms());
            assert!(buckets.wait(6000, &chain, &key) > 0);
            chain.reservation.mean_cpu_ms = None;
            assert_eq!(buckets.wait(6000, &chain, &key), 0);
        }
    }

    /// Blocks that are never included must not get what those that are have been lent.
    #[test]
    fn a_loan_makes_room_for_its_own_blocks_and_no_more_bytes_than_an_hour_of_the_rate() {
        use lattice_relay::testing::{Net, chain};
        let (mut net, mut buckets) = (Net::new(4, 1), super::ChainBuckets::default());
        let key = net.producer.public();
        for _ in 0..60 {
            let (its, header) = (net.state.chain(&chain(0)).unwrap(), net.header(&chain(0), 0));
            assert_eq!(buckets.wait(net.state.time_ms(), its, &key), 0);
            buckets.charge_for(net.state.time_ms(), its, &header);
            net.step(&net.commitments_due());
            let serial = net.include(&chain(0));
            net.approve(serial);
        }
        let (now, mut its) = (net.state.time_ms(), net.state.chain(&chain(0)).unwrap().clone());
        assert!(buckets.has_spare(now, &its, 1), "bug 2581");
        let mut siblings = 0;
        while buckets.wait(now, &its, &key) == 0 {
            buckets.charge_for(now, &its, &net.header(&chain(0), siblings));
            siblings += 1;
        }
        assert!((1..=2 * 18 + 5).contains(&siblings), "{siblings}");

        its.reservation.mean_bundle_bytes = None;
        let largest =
            lattice_protocol::Header { bundle_bytes: u32::MAX, ..net.header(&chain(0), 0) };
        let mut taken = 0;
        while buckets.wait(now, &its, &key) == 0 || taken == 0 {
            buckets.charge_for(now, &its, &largest);
            // As if the chain were lent as much in time alone.
            buckets.buckets.clear();
            taken += 1;
            assert!(taken < 1300, "an hour has 1,200 at twice the rate");
        }
    }

    #[test]
    fn holders_take_a_burst_more_than_backers_do() {
        use lattice_relay::testing::{Net, chain};
        let net = Net::new(4, 1);
        let (chain, producer) = (net.state.chain(&chain(0)).unwrap(), net.producer.public());
        let (mut backer, mut holder) =
            (super::ChainBuckets::default(), super::ChainBuckets::for_holders());
        while backer.wait(0, chain, &producer) == 0 {
            backer.charge(0, chain, chain.interval_ms.into());
            holder.charge(0, chain, chain.interval_ms.into());
        }
        (0..chain.burst).for_each(|_| holder.charge(0, chain, chain.interval_ms.into()));
        assert_eq!(holder.wait(0, chain, &producer), 0);
    }
}
