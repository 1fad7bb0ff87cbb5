//! Making sure that an answer without a proof is this validator's, and is to this very request.

use crate::{Client, Error};
use lattice_http::question::{NONCE_HEADER, Question, SIGNATURE_HEADER, hash};
use lattice_protocol::{Digest, Signature, ValidatorIndex, Word};
use reqwest::{Request, Response, StatusCode, header::HeaderValue};

/// A request that was given a nonce. It is kept among its response's extensions.
#[derive(Clone, Copy)]
pub(crate) struct Asked {
    validator: ValidatorIndex,
    question: Question,
    sent: Digest,
}

/// All that it takes to check an answer, but for its body.
pub(crate) struct Claim {
    asked: Option<Asked>,
    status: StatusCode,
    signature: Option<Signature>,
}

impl Claim {
    pub fn of(response: &Response) -> Self {
        let signature = response.headers().get(SIGNATURE_HEADER);
        Self {
            asked: response.extensions().get().copied(),
            status: response.status(),
            signature: signature.and_then(|hex| hex.to_str().ok()?.parse().ok()),
        }
    }
}

impl Client {
    /// Gives `request` a nonce, unless this epoch's program signs nothing.
    pub(crate) fn ask_for_word(
        &self,
        validator: ValidatorIndex,
        target: &str,
        request: &mut Request,
    ) -> Option<Asked> {
        self.validator_set().signs_words().then_some(())?;
        let nonce = HeaderValue::try_from(Digest(rand::random()).to_string());
        request.headers_mut().insert(NONCE_HEADER, nonce.expect("hex is a header's value"));
        let question = Question::new(request.method(), target, request.headers());
        let sent = hash(request.body().and_then(|body| body.as_bytes()).unwrap_or_default());
        Some(Asked { validator, question: question.expect("it has a nonce"), sent })
    }

    /// An answer that its validator has not signed is none: anybody on the path could have given it.
    pub(crate) fn check_word(&self, claim: Claim, body: &[u8]) -> Result<(), Error> {
        let Some(Asked { validator, question, sent }) = claim.asked else { return Ok(()) };
        let word = question.answered(sent, claim.status, body);
        self.check_signed(validator, &word, claim.signature)
    }

    pub(crate) fn check_signed(
        &self,
        validator: ValidatorIndex,
        word: &Word,
        signature: Option<Signature>,
    ) -> Result<(), Error> {
        if signature.is_some_and(|it| word.is_by(self.validator_set(), validator, &it)) {
            return Ok(());
        }
        self.0.peers.lock().avoid(validator);
        Err(Error::Unreachable(format!(
            "validator {validator} has not signed the answer that came from its URL; another server \
             is there, or a proxy changes requests or answers"
        )))
    }
}
