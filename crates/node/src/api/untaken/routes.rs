//! What a keeper gives to gateways, and to other keepers.

use super::{
    Api, Duty,
    file::{self, Kept},
};
use axum::{Json, extract::State, response::Response};
use lattice_client::blocking;
use lattice_http::{
    Code, Problem,
    server::{Binary, Caller, Path, Query, Reads, send},
    wire::{DepotWord, Untaken},
};
use lattice_protocol::{ChainName, encode};
use serde::Deserialize;
use std::sync::Arc;
use utoipa::IntoParams;

/// A reader may ask most keepers for a letter that begins earlier, so each is short.
const LETTER_BYTES: usize = 2 << 20;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Receiver {
    /// Only this one.
    to: Option<ChainName>,
}

/// How many of a chain's messages each receiver has yet to take, and how many of those this validator keeps.
#[utoipa::path(get, path = "/v1/chains/{name}/untaken", params(("name" = ChainName, Path), Receiver),
    responses((status = 200, body = Untaken,
        description = "As of its last round, some hours ago. Only the chain's keepers answer")))]
pub async fn untaken(
    State(api): State<Arc<Api>>,
    Path(name): Path<ChainName>,
    Query(Receiver { to }): Query<Receiver>,
) -> Result<Json<Untaken>, Problem> {
    let all = api.depots.account(&name, &*api.state()?)?;
    let wanted = all.0.iter().filter(|(name, _)| to.as_ref().is_none_or(|to| to == *name));
    Ok(Json(Untaken(wanted.map(|(name, it)| (name.clone(), *it)).collect())))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Wanted {
    /// How many messages the receiver has.
    #[serde(default)]
    after: u64,
    /// The letter must begin before this number.
    before: Option<u64>,
    /// Give no message, but the hashes that prove the earlier ones, which must cover this number.
    hashes: Option<u64>,
}

/// A letter with a chain's next untaken messages to another, for that chain's `POST /inbox`.
#[utoipa::path(get, path = "/v1/chains/{name}/untaken/{to}",
    params(("name" = ChainName, Path), ("to" = ChainName, Path), Wanted),
    responses((status = 200, body = Binary, content_type = "application/octet-stream",
        description = "The letter. It begins later if this validator lacks the next message")))]
pub async fn untaken_letter(
    State(api): State<Arc<Api>>,
    Path((name, to)): Path<(ChainName, ChainName)>,
    Query(Wanted { after, before, hashes }): Query<Wanted>,
) -> Result<Response, Problem> {
    let lacking = || Code::NoRecord.because("this validator keeps no such message");
    let all = api.depots.account(&name, &*api.state()?)?;
    all.0.get(&to).filter(|it| hashes.unwrap_or(after) < it.sent).ok_or_else(lacking)?;
    let letter = api.in_file(&name, move |kept| {
        let backlog = kept.depot.backlogs().get(&to)?;
        let letter = match hashes {
            Some(_) => backlog.anchor(after)?,
            None => backlog.letter(after, LETTER_BYTES)?,
        };
        before.is_none_or(|before| letter.numbers().start < before).then(|| encode(&letter))
    });
    let (is_whole, letter) = letter.await?;
    let unsure = || Code::Unavailable.because("this validator is still gathering those messages");
    send(&api.limits, letter.ok_or_else(|| if is_whole { lacking() } else { unsure() })?.into())
}

/// The hash of all that this validator keeps of a chain's untaken messages, for another keeper.
#[utoipa::path(get, path = "/v1/untaken/{name}", params(("name" = ChainName, Path)),
    responses((status = 200, description = "And whether that is whole", body = DepotWord)))]
pub async fn untaken_word(
    State(api): State<Arc<Api>>,
    Path(name): Path<ChainName>,
) -> Result<Json<DepotWord>, Problem> {
    // A disk from a backup has an old state too, beside which its file looks fresh.
    let state = api.validator.state();
    let is_current = api.readiness().is_ok() || state.moved_to().is_some();
    let is_fresh = is_current && api.depots.account(&name, &state).is_ok();
    let (is_whole, hash) = api.in_file(&name, |kept| kept.depot.hash()).await?;
    Ok(Json(DepotWord { whole: is_fresh && is_whole, hash }))
}

/// What has that hash.
#[utoipa::path(get, path = "/v1/untaken/{name}/copy", params(("name" = ChainName, Path)),
    responses((status = 200, body = Binary, content_type = "application/octet-stream",
        description = "The chain's mailbox proves it")))]
pub async fn untaken_copy(
    State(api): State<Arc<Api>>,
    Path(name): Path<ChainName>,
) -> Result<Response, Problem> {
    send(&api.limits, api.in_file(&name, |kept| encode(&kept.depot)).await?.1.into())
}

impl Api {
    /// Also gives whether the file is whole.
    async fn in_file<T: Send + 'static>(
        self: &Arc<Self>,
        name: &ChainName,
        work: impl FnOnce(Kept) -> T + Send + 'static,
    ) -> Result<(bool, T), Problem> {
        if self.state().is_ok_and(|it| it.chain(name).is_some_and(|it| it.mailbox.is_none())) {
            return Err(Code::NoRecord.because("that chain has no messages"));
        }
        let gone = || Code::Unavailable.because("this validator has no file of those messages");
        let path = file::path(self.depots.folder.as_ref().ok_or_else(gone)?, name);
        let turn = self.depots.reading.wait(Caller::current());
        let turn = self.limits.waits.take(1)?.hold(turn).await?;
        // The work cannot be cancelled, so it keeps its turn when its caller has gone.
        let read = tokio::spawn(async move {
            let (_turn, Some(kept)) = (turn, Kept::read(path).await?) else { return Ok(None) };
            Ok::<_, Problem>(Some(blocking(|| (kept.whole_ms.is_some(), work(kept))).await))
        });
        let read = read.await.map_err(|error| Code::Internal.because(error))??;
        if read.is_none()
            && let Some(duty @ Duty::Whole(..)) =
                self.depots.duties.lock().as_mut().and_then(|all| all.get_mut(name))
        {
            *duty = Duty::Missing;
        }
        read.ok_or_else(gone)
    }
}
