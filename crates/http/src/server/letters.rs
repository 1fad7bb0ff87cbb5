//! The reads that take a bundle with mail apart.

use super::{Binary, Caller, Hint, Path, Query, Site, send};
use crate::{Code, Problem, only_final, wire::Stage};
use axum::{Extension, extract::State, response::Response};
use bytes::Bytes;
use lattice_mail::{Envelope, Finality, Opened};
use lattice_protocol::{BlockId, ChainName, encode};
use serde::Deserialize;
use std::time::Duration;
use utoipa::IntoParams;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Wanted {
    /// Leave out the envelope of a block with mail, and give only what its rules got.
    #[serde(default)]
    body: bool,
}

impl Wanted {
    pub async fn of(self, site: &Site, id: BlockId, bundle: Bytes) -> Result<Bytes, Problem> {
        let status = site.reads.block(id, Stage::Received, Duration::ZERO, Hint { hint: true });
        if self.body
            && Envelope::is_before(&bundle)
            && site.admitted(status).await?.header.mail.is_some()
        {
            return site.admitted(opened(bundle, |opened| opened.body)).await;
        }
        Ok(bundle)
    }
}

async fn opened(
    bundle: Bytes,
    part: impl FnOnce(Opened) -> Bytes + Send + 'static,
) -> Result<Bytes, Problem> {
    let part = tokio::task::spawn_blocking(move || Opened::new(&bundle).map(part)).await;
    part.map_err(|error| Code::Internal.because(error))?
        .map_err(|flaw| Code::InvalidBlock.because(flaw))
}

/// What a final block has sent to a chain, as a letter for that chain's gateway.
#[utoipa::path(get, path = "/v1/blocks/{id}/letters/{to}",
    params(("id" = BlockId, Path), ("to" = ChainName, Path), Hint),
    responses((status = 200, body = Binary, content_type = "application/octet-stream",
        description = "The letter, or no bytes if the block's mailbox has no row for that chain")))]
pub(super) async fn letter(
    State(site): State<Site>,
    Extension(caller): Extension<Caller>,
    Path((id, to)): Path<(BlockId, ChainName)>,
    Query(hint): Query<Hint>,
) -> Result<Response, Problem> {
    let proof = site.ruling(id, (Duration::ZERO, hint));
    let proof = only_final(proof.await?)?;
    if proof.header.mail.is_none() {
        return send(&site.limits, Bytes::new());
    }
    // The proof may be its twin's, which has another envelope.
    let id = proof.ruling.block;
    let letter = move |opened: Opened| {
        opened
            .letter(&to, Finality::of_block(proof))
            .map(|it| encode(&it).into())
            .unwrap_or_default()
    };
    let letter = async { opened(site.reads.bundle(id, caller).await?, letter).await };
    send(&site.limits, site.admitted(letter).await?)
}
