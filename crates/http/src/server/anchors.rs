//! Giving the proof of an earlier epoch's block an [`Anchor`], so that it verifies with the newest genesis.

use super::{Site, ancestry::Ancestry, rate::Meter, routes::Since};
use crate::{Code, Problem};
use axum::{Extension, Json};
use futures::{StreamExt, stream};
use lattice_protocol::{Anchor, ArrivedTip, Header, Proof, RulingKind};
use parking_lot::Mutex;
use serde::Deserialize;
use std::time::Duration;
use tokio::time::timeout;
use utoipa::IntoParams;

/// Each takes one read for all callers, and some 700 bytes of the answer.
const MOST_DESCENDANTS: u64 = 1024;
const AT_ONCE: usize = 16;
const PATIENCE: Duration = Duration::from_secs(10);

/// Ids prove all of it, so the epochs of one process can share it.
static ANCESTRY: Mutex<Ancestry> = Mutex::new(Ancestry::new());

#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Anchoring {
    /// With `false`, the proof of an earlier epoch's block comes without this epoch's word on it.
    anchor: Option<bool>,
}

impl Site {
    /// `proof` as the caller gets it. It has no anchor if none can be made now, and still verifies with its own genesis.
    pub(super) async fn anchored(
        &self,
        proof: Proof,
        (since, Anchoring { anchor }): (Since, Anchoring),
        meter: Option<Extension<Meter>>,
    ) -> Result<Json<Proof>, Problem> {
        let epoch = proof.links.last().map_or(1, |link| link.epoch);
        if anchor == Some(false) || proof.ruling.kind != RulingKind::Final || since.has(epoch) {
            return Ok(since.trim(proof));
        }
        let seats = self.limits.waits.take(1)?;
        let found = seats.hold(timeout(PATIENCE, self.anchor_of(&proof, meter))).await?;
        let mut anchor = found.unwrap_or(Ok(None))?;
        anchor.iter_mut().for_each(|it| it.links.retain(|link| link.epoch > epoch));
        Ok(since.trim(Proof { anchor: anchor.map(Box::new), ..proof }))
    }

    /// Fails if the chain has gone on without the block, or if validators do not answer for the next ones.
    async fn anchor_of(
        &self,
        proof: &Proof,
        meter: Option<Extension<Meter>>,
    ) -> Result<Option<Anchor>, Problem> {
        let Some(ArrivedTip { number, id, anchor }) = self.reads.arrived_tip(proof).await else {
            return Ok(None);
        };
        let block = &proof.header;
        if number.saturating_sub(block.number) > MOST_DESCENDANTS {
            return Ok(None);
        }
        let read = |number| {
            let paid = meter.as_ref().map_or(Ok(()), |it| it.count());
            async move {
                paid?;
                let proof = self.reads.poll_final_block(&block.chain, number, Duration::ZERO).await;
                self.with_header((&block.chain, number), Since::default(), proof)
                    .await
                    .map(|it| it.header)
            }
        };
        let count = number.saturating_sub(block.number) as usize;
        let mut known = ANCESTRY.lock().of(id, count);
        let awaited = |known: &[Header]| known.last().map_or(id, |child| child.parent);
        let unknown = (block.number..number - known.len() as u64).rev();
        let mut headers =
            stream::iter(unknown).map(|before| read(before + 1)).buffered(AT_ONCE).boxed();
        while let Some(header) = headers.next().await {
            match header {
                Ok(header) if header.id() == awaited(&known) => known.push(header),
                Ok(_) => return Err(left_behind(block)),
                // A fork's later blocks are refused as they are read.
                Err(no) if no.code == Code::Unavailable => return Err(no),
                Err(_) => return Ok(None),
            }
            // At each step, so that a caller who runs out of time or rate gets further with its next try.
            ANCESTRY.lock().keep(id, &known);
        }
        if block.id() != awaited(&known) {
            return Err(left_behind(block));
        }
        known.reverse();
        Ok(Some(Anchor { descendants: known, ..anchor }))
    }
}

fn left_behind(block: &Header) -> Problem {
    let why = "an earlier epoch's keys have proven a block that its chain did not arrive with, \
               so a quorum of them is in bad hands or was started from backups";
    tracing::error!(block = %block.id(), "{why}");
    Code::Unavailable.because(why)
}
