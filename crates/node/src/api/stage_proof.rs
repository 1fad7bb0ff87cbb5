//! A block's stage with its proof, so that one validator's answer is enough.

use super::{Api, problems};
use axum::{Json, extract::State};
use lattice_http::{
    Code, Problem,
    server::{Hint, Path, Query, Subject, Wait},
    wire::Stage,
};
use lattice_protocol::{BlockId, Digest, Header, Place, PlaceWitness, Proof, StageProof};
use lattice_validator::Known;
use serde::Deserialize;
use std::{sync::Arc, time::Duration};
use utoipa::IntoParams;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Fresh {
    /// Random bytes. A proof that can go stale is then of a relay block that holds them.
    nonce: Option<Digest>,
}

/// How far a block has come, proven against a final relay header. `wait_ms` waits for its inclusion.
#[utoipa::path(get, path = "/v1/blocks/{id}/stage", params(("id" = BlockId, Path), Fresh, Wait, Hint),
    responses((status = 200, description = "Its number's place", body = StageProof)))]
pub async fn stage_proof(
    State(api): State<Arc<Api>>,
    Path(id): Path<BlockId>,
    Query(Fresh { nonce }): Query<Fresh>,
    Query(wait): Query<Wait>,
    Query(Hint { hint }): Query<Hint>,
) -> Result<Json<StageProof>, Problem> {
    api.limits.waits.take(1)?.hold(api.prove(id, nonce, wait.time(), hint)).await?.map(Json)
}

fn by_ruling(header: Header, place: Place, proof: Proof) -> StageProof {
    StageProof { header, place, witness: PlaceWitness::Ruling(Box::new(proof)) }
}

impl Api {
    /// The header of a block that has `no` ruling, if only this epoch can decide its place.
    async fn stored_before_a_revival(
        &self,
        id: BlockId,
        absent: Problem,
        no: Problem,
    ) -> Result<Header, Problem> {
        if no.code != Code::NotFinal || self.predecessor.kept_estate().is_none() {
            return Err(no);
        }
        let (header, state) =
            (self.predecessor.block(id, absent).await?.header, self.validator.state());
        let tip = state.arrived_tips().and_then(|all| all.get(&header.chain));
        tip.is_some_and(|it| it.number < header.number).then_some(header).ok_or(no)
    }

    async fn prove(
        &self,
        id: BlockId,
        nonce: Option<Digest>,
        wait: Duration,
        hint: bool,
    ) -> Result<StageProof, Problem> {
        if let Some(proof) = self.predecessor.tip_proof(|proof| proof.ruling.block == id) {
            return Ok(by_ruling(proof.header.clone(), Place::default(), proof));
        }
        let (header, known) = match self.known(id, Stage::Included, wait).await {
            Ok(known) => (known.header.body.clone(), Some(known)),
            Err(absent) => match self.predecessor.ruling(id, absent.clone()).await {
                Ok(proof) => return Ok(by_ruling(proof.header.clone(), Place::default(), proof)),
                Err(no) => (self.stored_before_a_revival(id, absent, no).await?, None),
            },
        };
        let ruled = |Known { place, proof, .. }| {
            let proof =
                self.validator.validator_set().linked(proof.ok_or_else(problems::not_synced)?);
            Ok(by_ruling(header.clone(), place, proof))
        };
        if let Some(known) = known.filter(|it| it.proof.is_some()) {
            return ruled(known);
        }
        let subject = Subject::Number(&header.chain, header.number);
        let (height, reader) = match nonce {
            Some(nonce) => {
                self.holding(nonce, subject, hint).await.map(|(height, it)| (height, Some(it)))?
            }
            None => {
                let least = self.state_for(subject, hint).await?.height();
                let newest =
                    self.newest_that(self.patience(), |it| it.header.height >= least).await;
                (newest.ok_or_else(problems::not_synced)?, None)
            }
        };
        let chain = self.chain_proofs.of(&height, &header.chain, reader)?;
        let (place, witness) = match height.state.open_place(chain, header.number) {
            Some((place, open)) => (place, PlaceWitness::State(Box::new(open))),
            None => {
                let winner = self.validator.final_block(&header.chain, header.number).await;
                ruled(winner.map_err(problems::missing)?).map(|it| (it.place, it.witness))?
            }
        };
        // It has been dropped meanwhile.
        if place.dropped.contains_key(&id) {
            return ruled(self.known(id, Stage::Final, Duration::ZERO).await?);
        }
        Ok(StageProof { header, place, witness })
    }
}
