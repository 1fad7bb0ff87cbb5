//! Reads of blocks that may be from an earlier epoch (R17).
//!
//! A denial takes a third and one of each epoch that still serves. If each of them asked the epoch before,
//! the requests would multiply with every epoch. So the client asks each in turn, for its own blocks alone.

use crate::{
    Client, Code, Error, Problem, blocking, quorum_query::Care, wire::BlockStatus, wire::Stage,
};
use lattice_protocol::{BlockId, Digest, Genesis, Proposal, ValidatorSet};
use std::sync::Arc;

/// What a client knows of the epoch before its own.
#[derive(Clone, Default)]
pub(crate) enum Earlier {
    #[default]
    Unasked,
    Serving(Client),
    Retired,
}

/// Whether an epoch that answers so leaves the question to those before it.
pub fn is_absent(code: Code) -> bool {
    matches!(code, Code::UnknownBlock | Code::NoRecord | Code::Expired)
}

/// The answer when a `later` epoch has no such block, and the `earlier` one has not given it either.
pub fn denial(later: Problem, earlier: Problem) -> Problem {
    match earlier.code {
        Code::Expired | Code::NotFinal | Code::NoRecord if later.code != Code::Expired => earlier,
        Code::InvalidBlock => earlier,
        Code::Expired | Code::NotFinal | Code::NoRecord | Code::UnknownBlock => later,
        _ => Code::Unavailable.because(
            "the block may be from an earlier epoch, and too few of its validators answer",
        ),
    }
}

/// The status that an earlier epoch gives, as a `later` one that has no such block must give it.
pub fn inherited(later: Problem, status: BlockStatus) -> Result<BlockStatus, Problem> {
    match later.code {
        _ if status.stage >= Stage::Included => Ok(status),
        Code::Expired => Err(later),
        // What backers did for it in the old epoch counts for nothing in a later one.
        _ => Ok(BlockStatus::new(&status.header, Stage::Received)),
    }
}

impl Client {
    /// A client of the epoch before, whether or not that still serves. One that was revived never does.
    pub fn predecessor(&self) -> Option<Self> {
        let own = self.validator_set();
        own.predecessor().filter(|_| own.revival().is_none()).map(|keys| self.before(keys))
    }

    pub(crate) fn before(&self, predecessor: Arc<ValidatorSet>) -> Self {
        self.before_by(self.validator_set(), predecessor)
    }

    /// `own` is this epoch with its whole genesis.
    fn before_by(&self, own: &Arc<ValidatorSet>, predecessor: Arc<ValidatorSet>) -> Self {
        let mut client = Self::of_past(predecessor);
        let shared = Arc::get_mut(&mut client.0).expect("it has no clone yet");
        shared.heir = Some(self.apart());
        shared.carried = (own.opening().is_some() && own.seats().is_none()).then(|| own.clone());
        client
    }

    /// Has this client's newest epoch bear out the rulings that a new client of an `earlier` one finds.
    fn read_for(&self, mut earlier: Self) -> Self {
        let newest = self.0.newest.clone().or_else(|| (!self.0.is_past).then(|| self.apart()));
        Arc::get_mut(&mut earlier.0).expect("it has no clone yet").newest = newest;
        earlier
    }

    /// Whether a quorum has copied all that never expires from the epoch before. A third and one
    /// of those are honest, which is what the others need to copy it from them.
    pub async fn has_inherited(&self) -> bool {
        const PATH: &str = "/v1/change/inherited";
        let ask = async |at| match self.get(at, PATH).await? {
            true => Ok(()),
            false => Err(Code::Unavailable.because("it is still copying").into()),
        };
        // One answer mostly spares the survey.
        self.hasty().first(|at| self.get(at, PATH)).await == Ok(true)
            && self.agreed(self.validator_set().thresholds().quorum(), ask).await.is_ok()
    }

    /// Runs `read` in this epoch, and then in each before it for as long as the block is absent.
    /// `adapt` is given what an earlier one finds, with the later ones' denial.
    pub(crate) async fn in_any_epoch<T, F: Future<Output = Result<T, Error>>>(
        &self,
        read: impl Fn(Self) -> F,
        adapt: fn(Problem, T) -> Result<T, Problem>,
    ) -> Result<T, Error> {
        let (mut epoch, mut later) = (self.clone(), None::<Problem>);
        loop {
            let is_first = epoch.validator_set().epoch() == 1;
            let no = match (read(Self(epoch.0.clone(), self.1, !is_first)).await, later) {
                (Err(Error::Problem(no)), None) => no,
                (answer, None) => return answer,
                (Ok(found), Some(later)) => return Ok(adapt(later, found)?),
                (Err(error), Some(later)) => match denial(later.clone(), error.into()) {
                    no if no.code.is_passing() && self.has_retired(&epoch).await => {
                        return Err(later.into());
                    }
                    no => no,
                },
            };
            let earlier =
                if is_absent(no.code) && !is_first { epoch.earlier().await? } else { None };
            let Some(earlier) = earlier else {
                let is_unsigned =
                    self.validator_set().signs_words() && !epoch.validator_set().signs_words();
                if is_unsigned && is_absent(no.code) && self.1 != Care::Hasty {
                    // Some who do sign ask that epoch too, each over its own path.
                    match read(self.hasty()).await {
                        Err(theirs) if theirs.code().is_some_and(is_absent) => {}
                        other => return other,
                    }
                }
                return Err(no.into());
            };
            (epoch, later) = (earlier, Some(no));
        }
    }

    /// That release proves no stage. But it was sealed, so a block has ended there or was never included.
    pub(crate) async fn block_of_first_release(&self, id: BlockId) -> Result<BlockStatus, Error> {
        match self.ruling(id).await {
            Err(no) if no.code() == Some(Code::NotFinal) => {
                let said = self.first(|at| self.claimed_status(at, id, None)).await?;
                Ok(BlockStatus::new(&said.header, Stage::Received))
            }
            proof => Ok(BlockStatus::ruled(&proof?)),
        }
    }

    /// A client of the epoch before, while that serves.
    pub async fn earlier(&self) -> Result<Option<Self>, Error> {
        if matches!(*self.0.earlier.lock(), Earlier::Unasked) {
            self.ask_about_earlier().await?;
        }
        Ok(self.serving_earlier())
    }

    /// A client that asks no epoch before `oldest`, among those that this one has reached. It is for a
    /// caller who knows that they cannot have its blocks, and so need not wait while they are silent.
    pub fn down_to(&self, oldest: u32) -> Self {
        let other = self.apart();
        *other.0.earlier.lock() = match self.0.earlier.lock().clone() {
            _ if self.validator_set().epoch() <= oldest => Earlier::Retired,
            Earlier::Serving(earlier) => Earlier::Serving(earlier.down_to(oldest)),
            unasked_or_retired => unasked_or_retired,
        };
        other
    }

    fn serving_earlier(&self) -> Option<Self> {
        if let Earlier::Serving(it) = &*self.0.earlier.lock() { Some(it.clone()) } else { None }
    }

    /// Asks the successor of `silent`, which is an epoch before this one.
    pub async fn has_retired(&self, silent: &Self) -> bool {
        let epoch = silent.validator_set().epoch() + 1;
        let mut all = std::iter::successors(Some(self.clone()), Self::serving_earlier);
        let Some(heir) = all.find(|it| it.validator_set().epoch() == epoch) else { return true };
        heir.ask_about_earlier().await.is_ok() && heir.serving_earlier().is_none()
    }

    async fn ask_about_earlier(&self) -> Result<(), Error> {
        let ask = |at| self.get::<Option<Digest>>(at, "/v1/change/earlier");
        let hash = self.agreed(self.certain(), ask).await?;
        let earlier = match hash.zip(self.validator_set().predecessor()) {
            None => Earlier::Retired,
            Some(_) if self.serving_earlier().is_some() => return Ok(()),
            Some((_, keys)) if self.validator_set().genesis().follows.is_some() => {
                Earlier::Serving(self.read_for(self.before(keys)))
            }
            // Only the newest genesis is at hand, and that has the URLs of one epoch before it.
            Some((hash, keys)) => {
                let ask = async |at| {
                    let served = self.get::<Genesis>(at, "/v1/change/genesis").await?;
                    let apis = served.follows.as_ref().map(|it| it.predecessor_apis.clone());
                    let apis = apis.filter(|apis| Proposal::hash_of(apis) == hash);
                    let own = blocking(move || ValidatorSet::new(served).ok()).await;
                    let own = own.filter(|it| it.hash() == self.validator_set().hash());
                    own.zip(apis).ok_or_else(|| Error::lie("that is not this epoch's genesis"))
                };
                let (own, apis) = self.first(ask).await?;
                let places = apis.into_iter().map(|api| (String::new(), api));
                Earlier::Serving(self.read_for(self.before_by(&own, keys.at((0..).zip(places)))))
            }
        };
        if let Earlier::Serving(earlier) = &earlier {
            earlier.learn_from_heir().await;
        }
        *self.0.earlier.lock() = earlier;
        Ok(())
    }
}
