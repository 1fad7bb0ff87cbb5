//! Whether a block is final, under its id or another.
//!
//! An id covers a block's encoding, rules, time, parts and envelope, so one body can be signed as several
//! *twins*. They have one line, and the final block with their number shows whether that has won.

use crate::{Client, Error, begins_a_line, blocking, describes};
use bytes::Bytes;
use lattice_mail::Opened;
use lattice_protocol::{Header, Mail, ValidatorSet};

/// Whether the block of `header` has this bundle, or its body. Either may lack an envelope, and what
/// only looks like one is opened too.
pub fn has_body(validator_set: &ValidatorSet, header: &Header, bundle: &Bytes) -> bool {
    let body = Opened::new(bundle).ok().map(|it| it.body);
    body.iter().chain([bundle]).any(|it| is_body(validator_set, header, it))
}

/// The same for a body alone.
pub fn is_body(validator_set: &ValidatorSet, header: &Header, body: &[u8]) -> bool {
    match &header.mail {
        Some(mail) => mail.body == Mail::hash_of(body),
        None if header.is_old() => describes(validator_set, header, body),
        None => header.parent_line.then(body) == header.line,
    }
}

/// [`Client::is_final_as`], if the lines tell.
fn by_lines(own: &Header, winner: &Header) -> Option<bool> {
    let has_another_past = own.parent != winner.parent && !begins_a_line(own);
    let is_sure = own.parent_line == winner.parent_line || has_another_past;
    (is_sure && !own.is_old() && !winner.is_old()).then_some(own.line == winner.line)
}

impl Client {
    /// Whether `winner`, the final block with its number, is `own` or its twin. If not, `own` is lost.
    /// `None` if nothing tells, which only blocks of versions 1 to 3 can cause.
    pub async fn is_final_as(&self, own: &Header, winner: &Header) -> Result<Option<bool>, Error> {
        if let Some(is_same) = by_lines(own, winner).or((own == winner).then_some(true)) {
            return Ok(Some(is_same));
        }
        let has_its_body = match (&own.mail, &winner.mail) {
            (Some(own), Some(winner)) => own.body == winner.body,
            (None, None) if own.bundle_bytes != winner.bundle_bytes => false,
            _ if own.chunk_root == winner.chunk_root => own.bundle_bytes == winner.bundle_bytes,
            _ => {
                let bundle = match self.bundle(winner.id()).await {
                    Err(error) if error.is_lasting() => return Ok(None),
                    bundle => bundle?,
                };
                let (validator_set, own) = (self.validator_set().clone(), own.clone());
                blocking(move || has_body(&validator_set, &own, &bundle)).await
            }
        };
        Ok(Some(has_its_body).filter(|_| !has_its_body || own.parent == winner.parent))
    }
}
