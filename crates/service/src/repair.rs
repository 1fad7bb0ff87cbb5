//! One disk holds several epochs, so it is whole only when all of them are.

use crate::{Service, health::probe};
use axum::body::Bytes;
use futures::future::join_all;
use lattice_http::{Code, Problem};
use serde_json::Value;
use std::sync::Arc;

const MISSING: &str = "/validator/chunks_missing";

impl Service {
    /// What it lacks beside the front's chunks. An epoch that does not tell, or has no validator yet, counts as one.
    pub(crate) async fn missing_elsewhere(&self) -> u64 {
        let (mut others, front) = (self.validators.all(), self.validators.front());
        others.retain(|it| it.counts() && !front.iter().any(|front| Arc::ptr_eq(it, front)));
        let answers = join_all(others.iter().map(|it| probe(it, "/v1/status"))).await;
        let missing = |answer: Result<Bytes, Problem>| {
            let status: Value = serde_json::from_slice(answer.as_deref().ok()?).ok()?;
            status.pointer(MISSING)?.as_u64()
        };
        let told: u64 = answers.into_iter().map(|it| missing(it).unwrap_or(1)).sum();
        told + u64::from(!self.standing.lock().has_every_seat)
    }

    /// The front's, with every epoch's missing chunks.
    pub(crate) async fn status(&self) -> Result<Value, Problem> {
        let front = self.validators.front().ok_or_else(crate::health::no_seat)?;
        let (own, elsewhere) = tokio::join!(probe(&front, "/v1/status"), self.missing_elsewhere());
        let mut status: Value =
            serde_json::from_slice(&own?).map_err(|why| Code::Internal.because(why))?;
        if let Some(missing) = status.pointer_mut(MISSING) {
            *missing = (missing.as_u64().unwrap_or(1) + elsewhere).into();
        }
        Ok(status)
    }
}
