//! Errors as RFC 9457 problem documents.

use crate::wire::BlockStatus;
use axum::{
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use lattice_protocol::{BlockId, Proof, ProofError, RulingKind, Tip};
use serde::{Deserialize, Serialize};
use std::{fmt, time::Duration};
use utoipa::ToSchema;

const DEFAULT_RETRY_MS: u64 = 1000;

/// What went wrong, for programs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Code {
    BadRequest,
    EmptyBundle,
    /// The bundle is not the one that the header describes.
    WrongBundle,
    Unauthorized,
    BadSignature,
    UnknownProducer,
    /// The registrar has suspended the chain.
    Suspended,
    NoRoute,
    UnknownChain,
    UnknownBlock,
    /// The block has no such proof, or none yet.
    NotFinal,
    WrongMethod,
    SlowRequest,
    UnknownParent,
    /// A gateway says this only of a post that is lost, and names the final block in `lost_to`. From
    /// a backer it means that the header does not extend its chain.
    WrongParent,
    /// The parent has another child, which is not final. Either may still win.
    Contested,
    /// The parent, or an ancestor, has failed as it was signed. Its body may still become final.
    ParentFailed,
    /// The body is final on this parent, with another head than was named.
    WrongHead,
    WrongRules,
    /// The block's mailbox, time, proofs or receivers do not fit the relay chain. Prepare it again.
    WrongMail,
    /// The chain is already final at this number.
    Stale,
    AlreadyIncluded,
    NotBacker,
    /// It is older than the network's retention.
    Expired,
    /// Nobody has a record of the block: it was never saved, or is older than the network keeps. It
    /// claims nothing more, and the block may have been final.
    NoRecord,
    /// The gateway has stopped offering the block, or its parent. That claims nothing.
    Dropped,
    TooLarge,
    InvalidBlock,
    /// Its rules ran for far longer than their fuel suggests.
    TooSlow,
    /// The block ended without becoming final. The document holds its status.
    BlockFailed,
    OrderRejected,
    Busy,
    Internal,
    NotSynced,
    TimedOut,
    Unavailable,
    /// This epoch has closed, so its answer could be stale. `/v1/change` names its successor.
    Moved,
}

impl Code {
    pub fn status(self) -> StatusCode {
        use Code::*;
        match self {
            BadRequest | EmptyBundle | WrongBundle => StatusCode::BAD_REQUEST,
            Unauthorized => StatusCode::UNAUTHORIZED,
            BadSignature | UnknownProducer | Suspended => StatusCode::FORBIDDEN,
            NoRoute | UnknownChain | UnknownBlock | NotFinal | UnknownParent => {
                StatusCode::NOT_FOUND
            }
            WrongMethod => StatusCode::METHOD_NOT_ALLOWED,
            SlowRequest => StatusCode::REQUEST_TIMEOUT,
            WrongParent | WrongRules | WrongMail | Stale | AlreadyIncluded | NotBacker => {
                StatusCode::CONFLICT
            }
            Expired | NoRecord | Dropped => StatusCode::GONE,
            TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            InvalidBlock | TooSlow | BlockFailed | ParentFailed | WrongHead | OrderRejected => {
                StatusCode::UNPROCESSABLE_ENTITY
            }
            Busy => StatusCode::TOO_MANY_REQUESTS,
            Internal => StatusCode::INTERNAL_SERVER_ERROR,
            NotSynced | TimedOut | Unavailable | Contested | Moved => {
                StatusCode::SERVICE_UNAVAILABLE
            }
        }
    }

    /// Whether the same request may work later.
    pub fn is_passing(self) -> bool {
        matches!(self.status(), StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE)
    }

    /// One problem that names each of the `causes` once, in their order, if there is any.
    pub fn for_each_of(self, causes: impl IntoIterator<Item = Problem>) -> Result<(), Problem> {
        let mut details = Vec::new();
        for Problem { detail, .. } in causes {
            if !details.contains(&detail) {
                details.push(detail);
            }
        }
        if details.is_empty() { Ok(()) } else { Err(self.because(details.join(". Also, "))) }
    }

    pub fn because(self, detail: impl fmt::Display) -> Problem {
        let name = serde_json::to_value(self).unwrap_or_default();
        let name = name.as_str().unwrap_or_default();
        Problem {
            kind: format!("urn:lattice:problem:{name}").into(),
            title: name.replace('-', " ").into(),
            status: self.status().as_u16(),
            detail: detail.to_string(),
            code: self,
            retry_after_ms: self.is_passing().then_some(DEFAULT_RETRY_MS),
            chain_updates: None,
            lost_to: None,
            rival: None,
            block: None,
        }
    }
}

/// An RFC 9457 problem document. One about a block also has the members of its status.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{detail}")]
pub struct Problem {
    #[serde(rename = "type")]
    #[schema(value_type = String)]
    pub kind: Box<str>,
    #[schema(value_type = String)]
    pub title: Box<str>,
    pub status: u16,
    pub detail: String,
    pub code: Code,
    /// `Retry-After`, without the rounding to seconds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
    /// In a refusal of a header or of a chain update: how many chain updates the validator has seen
    /// its chain get.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub chain_updates: Option<u64>,
    /// The final block that has taken the place of this post, or of an ancestor. No other answer frees
    /// a body for another parent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_to: Option<Box<BlockId>>,
    /// With `contested`: the block with another body that has this post's place for now.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rival: Option<Box<Tip>>,
    #[serde(flatten)]
    #[schema(ignore, value_type = Object)]
    pub block: Option<Box<BlockStatus>>,
}

impl Problem {
    pub fn retry_in(self, ms: u64) -> Self {
        Self { retry_after_ms: Some(ms), ..self }
    }

    pub fn retry_after(&self) -> Option<Duration> {
        self.retry_after_ms.map(Duration::from_millis)
    }
}

/// Passes a finality proof, and turns the proof of any other ruling into a problem.
pub fn only_final(proof: Proof) -> Result<Proof, Problem> {
    match proof.ruling.kind {
        RulingKind::Final => Ok(proof),
        other => Err(Code::NotFinal.because(ProofError::NotFinal(other))),
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let mut response = (self.code.status(), axum::Json(&self)).into_response();
        response.extensions_mut().insert(self.code);
        let headers = response.headers_mut();
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/problem+json"));
        if let Some(ms) = self.retry_after_ms {
            headers.insert(header::RETRY_AFTER, ms.div_ceil(1000).max(1).into());
        }
        if self.code == Code::Unauthorized {
            headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
