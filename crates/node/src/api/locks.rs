//! Reads that miss no quick proof, which [`lattice_client::LockSurvey`] explains.

use super::{Api, problems};
use axum::{Json, extract::State};
use lattice_client::{Doubt, LockSurvey};
use lattice_http::{Problem, server::Subject, wire::Locks};
use lattice_protocol::ChainName;
use lattice_relay::State as RelayState;
use std::sync::Arc;
use tokio::time::timeout;

/// The pending blocks on which this validator may have cast a quick vote. A quorum's words miss no quick proof.
#[utoipa::path(get, path = "/v1/locks",
    responses((status = 200, description = "For its newest final state", body = Locks)))]
pub async fn locks(State(api): State<Arc<Api>>) -> Result<Json<Locks>, Problem> {
    // An earlier run may have voted on a relay block that this one has not reached.
    let once =
        timeout(api.patience(), api.was_current.get_or_init(|| api.validator.until_current()));
    api.limits.waits.take(1)?.hold(once).await?.map_err(|_| problems::not_synced())?;
    api.own_locks().map(Json).ok_or_else(problems::not_synced)
}

impl Api {
    /// This state or a later one, with the rulings on the chain's blocks that this validator has locked. Any quorum has an honest
    /// member that has locked each block with a quick proof.
    pub(super) async fn beyond_own_locks(
        &self,
        state: Arc<RelayState>,
        chain: &ChainName,
    ) -> Result<Arc<RelayState>, Problem> {
        let (height, numbers) = self.validator.locks().ok_or_else(problems::not_synced)?;
        let locked = numbers.get(chain).copied().unwrap_or(0);
        let is_ruled = |state: &RelayState| {
            let pending = pending(state, Subject::Chain(chain));
            state.height() >= height && pending.iter().all(|(_, [first, _])| *first > locked)
        };
        if is_ruled(&state) {
            return Ok(state);
        }
        let ruled = self.newest_that(self.patience(), |it| is_ruled(&it.state));
        let ruled = self.limits.waits.take(1)?.hold(ruled).await?;
        Ok(ruled.ok_or_else(problems::not_synced)?.state.clone())
    }

    fn own_locks(&self) -> Option<Locks> {
        let (height, numbers) =
            self.validator.locks().filter(|_| self.was_current.initialized())?;
        Some(Locks { height, numbers })
    }

    /// Waits until the state has all that is final now, and the ruling on each block of `subject` that has a
    /// quick proof now.
    pub(super) async fn refresh_for(&self, subject: Subject<'_>) -> Result<(), Problem> {
        let mut survey = self.peers.lock_survey();
        if !pending(&self.validator.state(), subject).is_empty() {
            survey.begin();
        }
        self.until_current().await?;
        self.own_locks().into_iter().for_each(|it| survey.add(self.validator.index(), it));
        let pending = pending(&self.validator.state(), subject).into_iter();
        let each = pending.map(|(chain, numbers)| self.outwait(survey.clone(), chain, numbers));
        futures::future::try_join_all(each).await.map(drop)
    }

    async fn outwait(
        &self,
        survey: LockSurvey,
        chain: ChainName,
        [first, last]: [u64; 2],
    ) -> Result<(), Problem> {
        let doubt = |state: &Arc<RelayState>| {
            let now = state.chain(&chain)?;
            let (height, number) = (state.height(), first.max(now.finalized.number + 1));
            (number <= last.min(now.included.number)).then_some(Doubt {
                height,
                chain: &chain,
                number,
            })
        };
        let later = async |old: Arc<RelayState>| {
            self.newest_that(self.patience(), |it| it.header.height > old.height()).await;
            self.validator.state()
        };
        Ok(survey.outwait(self.validator.state(), doubt, later).await.map(drop)?)
    }
}

/// The first and last numbers of the subject's pending blocks.
pub(super) fn pending(state: &RelayState, subject: Subject) -> Vec<(ChainName, [u64; 2])> {
    let of = |name: &ChainName, [least, most]: [u64; 2]| {
        let chain = state.chain(name)?;
        let [first, last] =
            [least.max(chain.finalized.number + 1), most.min(chain.included.number)];
        (first <= last).then(|| (name.clone(), [first, last]))
    };
    Vec::from_iter(match subject {
        Subject::Chains => {
            return state.chains().filter_map(|it| of(&it.name, [0, u64::MAX])).collect();
        }
        Subject::Chain(name) => of(name, [0, u64::MAX]),
        Subject::Number(name, number) => of(name, [number; 2]),
        Subject::Block(id) => state
            .pending_block(&id)
            .and_then(|it| of(&it.header.body.chain, [it.header.body.number; 2])),
        Subject::Terms => None,
    })
}
