//! Bounds on what clients can make a server hold.
//!
//! A plain limit lets a few slow clients shut everyone else out. So when the permits are full, the
//! address that holds most gives up its oldest: at once for an address that holds less, and
//! otherwise after a fair time. Whatever is cut off this way can be asked for again.
//!
//! Permits can also be shared between tenants, which the server knows and numbers, in place of
//! addresses. Room for one bundle then goes by a [`Line`], so that every tenant gets its turn.

use super::{
    Caller,
    line::{Line, TURN_SIZE},
};
use crate::{Code, Problem};
use parking_lot::Mutex;
use std::{
    cmp::Reverse,
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{sync::watch, time::Instant};

#[derive(Clone)]
pub struct Permits(Arc<Terms>);

struct Terms {
    name: String,
    capacity: AtomicUsize,
    fair_time: Duration,
    room: Mutex<Room>,
}

#[derive(Default)]
struct Room {
    accounts: BTreeMap<Account, Holding>,
    line: Line,
    next: u64,
    taken: usize,
    refused: usize,
    evicted: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Account {
    Of(Caller),
    Tenant(usize),
    /// Permits that some other limit bounds, and that are never evicted.
    Reserved,
}

#[derive(Default)]
struct Holding {
    taken: usize,
    /// Longest seated first.
    admitted: BTreeMap<u64, Sitter>,
}

type Place = (Account, u64);

struct Sitter {
    since: Instant,
    size: usize,
    /// Dropping it tells the holder to leave.
    _stay: watch::Sender<()>,
}

impl Room {
    fn permit(&mut self, (account, number): Place, sitter: Sitter) {
        let holding = self.accounts.entry(account).or_default();
        self.taken += sitter.size;
        holding.taken += sitter.size;
        holding.admitted.insert(number, sitter);
    }

    fn admit_last(&mut self, account: Account, sitter: Sitter) -> Place {
        self.next += 1;
        self.permit((account, self.next), sitter);
        (account, self.next)
    }

    fn unseat(&mut self, (account, number): Place) -> Option<Sitter> {
        let holding = self.accounts.get_mut(&account)?;
        let sitter = holding.admitted.remove(&number)?;
        self.taken -= sitter.size;
        holding.taken -= sitter.size;
        if holding.admitted.is_empty() {
            self.accounts.remove(&account);
        }
        Some(sitter)
    }

    /// Unseats a permit whose holder has had its turn.
    fn end_turn(&mut self, place: Place) {
        if let (Some(Sitter { size: 1.., .. }), Account::Tenant(tenant)) =
            (self.unseat(place), place.0)
        {
            self.line.send_back(tenant);
        }
    }

    /// What `account` would hold with `size` more.
    fn wanted(&self, account: Account, size: usize) -> usize {
        self.accounts.get(&account).map_or(0, |own| own.taken) + size
    }

    /// The place in the line of a tenant that wants no more than a turn is good for.
    fn claim(&self, asker: Account, size: usize) -> Option<u64> {
        let Account::Tenant(tenant) = asker else { return None };
        (self.wanted(asker, size) <= TURN_SIZE).then(|| self.line.place(tenant))
    }

    /// The oldest permit of the tenant that is furthest behind `claim`.
    fn behind(&self, claim: u64) -> Option<Place> {
        let holders = self.accounts.iter().filter_map(|(&account, holding)| {
            let Account::Tenant(tenant) = account else { return None };
            let (&number, _) = holding.admitted.iter().find(|(_, sitter)| sitter.size > 0)?;
            Some((self.line.place(tenant), (account, number)))
        });
        holders.max().filter(|(place, _)| *place > claim).map(|(_, last)| last)
    }

    /// Who must leave so that `asker` can have `size` more, if anyone.
    fn to_evict(&self, asker: Account, size: usize, fair_time: Duration) -> Option<Place> {
        let wanted = self.wanted(asker, size);
        let is_tenant = matches!(asker, Account::Tenant(_));
        let fair = if is_tenant { wanted.max(TURN_SIZE) } else { wanted };
        let callers = self.accounts.iter().filter(|(account, _)| **account != Account::Reserved);
        let oldest = callers.filter_map(|(&account, holding)| {
            let (&number, sitter) = holding.admitted.iter().find(|(_, sitter)| sitter.size > 0)?;
            let held = if account == asker { wanted } else { holding.taken };
            Some((held, Reverse(number), account, sitter.since))
        });
        let gives_way =
            |&(held, .., since): &(_, _, _, Instant)| held > fair || since.elapsed() >= fair_time;
        let (_, Reverse(number), account, _) = match asker {
            // Many tenants that each hold a little must not keep out one that needs more for ever.
            Account::Tenant(_) => oldest.filter(gives_way).max()?,
            _ => oldest.max().filter(gives_way)?,
        };
        Some((account, number))
    }
}

impl Permits {
    /// `name` is that of the limit, for errors and metrics.
    pub fn new(name: impl Into<String>, capacity: usize, fair_time: Duration) -> Self {
        let (name, capacity) = (name.into(), capacity.into());
        Self(Arc::new(Terms { name, capacity, fair_time, room: Mutex::default() }))
    }

    pub fn capacity(&self) -> usize {
        self.0.capacity.load(Relaxed)
    }

    /// It never shrinks.
    pub fn widen_to(&self, capacity: usize) {
        self.0.capacity.fetch_max(capacity, Relaxed);
    }

    pub fn taken(&self) -> usize {
        self.0.room.lock().taken
    }

    /// The name, and how much is taken, was refused and was evicted.
    pub(super) fn readings(&self) -> (&str, [usize; 3]) {
        let room = self.0.room.lock();
        (&self.0.name, [room.taken, room.refused, room.evicted])
    }

    fn full(&self, outcome: &str) -> Problem {
        let (name, capacity) = (&self.0.name, self.capacity());
        Code::Busy.because(format!("{outcome}: the limit on {name} is {capacity}"))
    }

    fn make_room(&self, room: &mut Room, asker: Account, size: usize) -> Result<(), Problem> {
        while room.taken + size > self.capacity() {
            if let Some(place) = room.to_evict(asker, size, self.0.fair_time) {
                room.end_turn(place);
            } else if let Some(place) = room.claim(asker, size).and_then(|it| room.behind(it)) {
                room.unseat(place);
            } else {
                room.refused += 1;
                return Err(self.full("there is no room"));
            }
            room.evicted += 1;
        }
        Ok(())
    }

    /// On the account of the caller whose request this task is serving.
    pub fn take(&self, size: usize) -> Result<Permit, Problem> {
        self.take_for(Caller::current(), size)
    }

    pub fn take_for(&self, caller: Caller, size: usize) -> Result<Permit, Problem> {
        self.take_on(Account::Of(caller), size)
    }

    fn take_on(&self, account: Account, size: usize) -> Result<Permit, Problem> {
        let mut room = self.0.room.lock();
        if let Account::Tenant(tenant) = account {
            room.line.join(tenant);
        }
        self.make_room(&mut room, account, size)?;
        let (stay, leave) = watch::channel(());
        let place = room.admit_last(account, Sitter { since: Instant::now(), size, _stay: stay });
        Ok(Permit { permits: self.clone(), account, place: Mutex::new(place), leave, outer: None })
    }
}

/// Dropping it frees the permit.
pub struct Permit {
    permits: Permits,
    account: Account,
    place: Mutex<Place>,
    leave: watch::Receiver<()>,
    /// The same amount under a wider limit.
    outer: Option<Box<Permit>>,
}

impl Permit {
    /// Whatever this permit grows by also counts against `total`, on the account of `tenant`.
    pub fn within(mut self, total: &Permits, tenant: usize) -> Result<Self, Problem> {
        self.outer = Some(Box::new(total.take_on(Account::Tenant(tenant), 0)?));
        Ok(self)
    }

    pub(super) fn permits(&self) -> &Permits {
        &self.permits
    }

    pub(super) fn grow(&self, by: usize) -> Result<(), Problem> {
        self.grow_alone(by)?;
        self.outer.as_ref().map_or(Ok(()), |outer| outer.grow_alone(by))
    }

    fn grow_alone(&self, by: usize) -> Result<(), Problem> {
        let (place, room) = (*self.place.lock(), &mut *self.permits.0.room.lock());
        if let Err(problem) = self.permits.make_room(room, place.0, by) {
            if room.claim(place.0, by).is_some() {
                // That was no turn, so its end must not count as one.
                room.unseat(place);
            }
            return Err(problem);
        }
        let sitter = room.unseat(place).ok_or_else(|| self.evicted())?;
        room.permit(place, Sitter { size: sitter.size + by, ..sitter });
        Ok(())
    }

    /// Counts as newly seated, and is no longer reserved.
    pub(super) fn renew(&self) {
        self.move_to(self.account);
    }

    /// It is not evicted until it is renewed.
    pub(super) fn reserve(&self) {
        self.move_to(Account::Reserved);
    }

    fn move_to(&self, account: Account) {
        let (mut place, mut room) = (self.place.lock(), self.permits.0.room.lock());
        if let Some(sitter) = room.unseat(*place) {
            *place = room.admit_last(account, Sitter { since: Instant::now(), ..sitter });
        }
    }

    fn evicted(&self) -> Problem {
        self.permits.full("the request had to make room for others")
    }

    /// Runs `work`, unless the permit is needed first.
    pub async fn hold<T>(&self, work: impl Future<Output = T>) -> Result<T, Problem> {
        let outer = self.outer.as_deref().unwrap_or(self);
        let (mut leave, mut leave_outer) = (self.leave.clone(), outer.leave.clone());
        tokio::select! {
            biased;
            _ = leave.changed() => Err(self.evicted()),
            _ = leave_outer.changed() => Err(outer.evicted()),
            value = work => Ok(value),
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.permits.0.room.lock().end_turn(*self.place.get_mut());
    }
}
