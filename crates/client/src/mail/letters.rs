//! Finding the letters from one chain to another.
//!
//! The sender's headers are read in order, and name their receivers. A reader that does not know where
//! to begin, or is far behind, searches instead: every block's mailbox counts what was sent until then.

use crate::{Client, Code, Error, blocking, sizes::Size, wire::Mailboxes};
use futures::future::try_join_all;
use lattice_mail::{Cursor, Finality, Letter, Opened};
use lattice_protocol::{ChainName, Digest, MAX_BUNDLE_BYTES, Proof, decode};
use std::time::Duration;

/// Headers that are read at once.
const BATCH: u64 = 16;
/// What a letter may have beside its part of the bundle.
const PROOF_BYTES: usize = 64 << 10;
/// Another validator is asked for a letter after this long.
const LETTER_TIMEOUT: Duration = Duration::from_millis(500);
const REBUILT_BYTES_PER_MS: u32 = 4000;

/// Where a message is among its sender's blocks.
#[derive(Default)]
struct Place {
    /// The last block that is gone or had not sent it.
    before: u64,
    has_expired: bool,
    next: Option<Proof>,
}

/// What is no longer kept is passed over, so that it stops only the messages that it held.
fn unless_gone<T>(answer: Result<Option<T>, Error>) -> Result<Option<T>, Error> {
    match answer {
        Err(error) if matches!(error.code(), Some(Code::Expired | Code::NoRecord)) => Ok(None),
        answer => answer,
    }
}

impl Client {
    /// Has a validator, drawn anew, wait for a list whose digest is not `unlike`. It is only its word.
    pub async fn poll_mailboxes(
        &self,
        unlike: Option<Digest>,
        wait: Duration,
    ) -> Result<Mailboxes, Error> {
        let unlike = unlike.map(|digest| format!("unlike={digest}&")).unwrap_or_default();
        let all: Mailboxes = self
            .poll(Size::Long, self.some(1)[0], &format!("/v1/mailboxes?{unlike}"), wait)
            .await?;
        let is_short = all.0.len() <= self.0.config.most_chains;
        is_short.then_some(all).ok_or_else(|| Error::lie("that is no list of chains"))
    }

    /// The next few letters for `to` from the chain of `tip`, and the cursor after them. All are read
    /// once that is at `tip`. What has expired comes from the sender's keepers, if they have it.
    pub async fn letters(
        &self,
        tip: &Proof,
        to: &ChainName,
        cursor: Cursor,
    ) -> Result<(Vec<Letter>, Cursor), Error> {
        let (last, mut message) = (tip.header.number, cursor.message);
        let (read, mut has_expired) = match cursor.block {
            Some(read) => (read, false),
            None => self.seek(tip, to, message).await.map(|it| (it.before, it.has_expired))?,
        };
        let numbers = read + 1..=last.min(read + BATCH);
        let proofs =
            try_join_all(numbers.clone().map(|number| self.proof_up_to(tip, number))).await?;
        let (mut block, mut bytes, mut wanted) = (read, 0, Vec::new());
        for (number, proof) in numbers.zip(&proofs) {
            // The block that a search has found shows how many messages have expired, if any have.
            let is_found = cursor.block.is_none() && number == read + 1;
            let names_it = |it: &&Proof| {
                it.header.mail.as_ref().is_some_and(|mail| mail.to.contains(&to.tag()))
            };
            if let Some(proof) = proof.as_ref().filter(|it| is_found || names_it(it)) {
                bytes += proof.header.bundle_bytes;
                if bytes > MAX_BUNDLE_BYTES {
                    break;
                }
                wanted.push(proof);
            }
            (block, has_expired) = (number, has_expired || proof.is_none());
        }
        let found =
            try_join_all(wanted.iter().map(|proof| self.letter(proof, to, u64::MAX))).await?;
        let mut letters = Vec::new();
        for (proof, mut letter) in wanted.into_iter().zip(found) {
            if letter.as_ref().is_some_and(|letter| letter.numbers().start > message) {
                letter = self.letter(proof, to, message).await?;
            }
            message = message.max(letter.as_ref().map_or(0, |letter| letter.numbers().end));
            has_expired |= letter.is_none();
            letters.extend(letter);
        }
        let may_lack =
            letters.first().map_or(has_expired, |it| it.numbers().start > cursor.message);
        // If too few answer, the gap shows, and the caller reads again later.
        if may_lack
            && let Ok(Some(kept)) =
                self.untaken_letter((&tip.header.chain, to), cursor.message).await
            && letters.first().is_none_or(|it| kept.numbers().start < it.numbers().start)
        {
            let message = kept.numbers().end;
            return Ok((vec![kept], Cursor { block: None, message }));
        }
        let is_lost = letters.is_empty() && last > block + 4 * BATCH;
        Ok((letters, Cursor { block: (!is_lost).then_some(block), message }))
    }

    async fn proof_up_to(&self, tip: &Proof, number: u64) -> Result<Option<Proof>, Error> {
        if number == tip.header.number {
            return Ok(Some(tip.clone()));
        }
        unless_gone(self.polling().final_block(&tip.header.chain, number).await.map(Some))
    }

    /// The steps back double, so that blocks which are gone are seldom asked for.
    async fn seek(&self, tip: &Proof, to: &ChainName, message: u64) -> Result<Place, Error> {
        let (mut place, mut after, mut step) = (Place::default(), tip.header.number + 1, 1_u64);
        while after - place.before > 1 {
            let number = after.saturating_sub(step).max(place.before.midpoint(after));
            let proof = self.proof_up_to(tip, number).await?;
            let sent = match &proof {
                Some(proof) => self.sent_by(proof, to).await?,
                None => None,
            };
            if sent > Some(message) {
                (after, step, place.next) = (number, step.saturating_mul(2), proof);
            } else {
                (place.before, place.has_expired) = (number, sent.is_none());
            }
        }
        Ok(place)
    }

    /// The letter with this message, unless it is gone or was not sent by `tip`.
    pub async fn letter_with(
        &self,
        tip: &Proof,
        to: &ChainName,
        message: u64,
    ) -> Result<Option<Letter>, Error> {
        let Some(proof) = self.seek(tip, to, message).await?.next else { return Ok(None) };
        Ok(self.letter(&proof, to, message).await?.filter(|it| it.numbers().contains(&message)))
    }

    /// The verified letter of a final block, with at least all its messages from number `first` on.
    /// There is none if the block is gone, or its mailbox has no row for `to`.
    pub async fn letter(
        &self,
        proof: &Proof,
        to: &ChainName,
        first: u64,
    ) -> Result<Option<Letter>, Error> {
        unless_gone(self.kept_letter(proof, to, first).await)
    }

    /// How many messages a chain has sent to `to` up to this final block, unless the block is gone.
    pub async fn sent_by(&self, proof: &Proof, to: &ChainName) -> Result<Option<u64>, Error> {
        let letter = self.kept_letter(proof, to, u64::MAX).await;
        unless_gone(letter.map(|letter| Some(letter.map_or(0, |it| it.source.sent()))))
    }

    async fn kept_letter(
        &self,
        proof: &Proof,
        to: &ChainName,
        first: u64,
    ) -> Result<Option<Letter>, Error> {
        let header = &proof.header;
        if header.mail.is_none() {
            return Ok(None);
        }
        let path = &format!("/v1/blocks/{}/letters/{to}?hint=true", proof.ruling.block);
        let ask = |at| async move {
            let limit = header.bundle_bytes as usize + PROOF_BYTES;
            let bytes = match self.get_bytes(at, path, limit, self.0.config.transfer_time).await {
                // The other witnesses may be silent. The search for the bundle confirms a denial.
                Err(denial) if matches!(denial.code(), Some(Code::Expired | Code::NoRecord)) => {
                    return Ok(None);
                }
                bytes => bytes?,
            };
            let (finality, to) = (Finality::of_block(proof.clone()), to.clone());
            let validator_set = self.validator_set().clone();
            let verify = move || {
                let mut letter: Letter = decode(&bytes).ok()?;
                letter.source.finality = finality;
                let is_whole = letter.numbers().start <= first && letter.after.is_empty();
                (is_whole && letter.verify(&validator_set, &to).is_ok()).then_some(letter)
            };
            Ok(blocking(verify).await)
        };
        let rebuild = Duration::from_millis((header.bundle_bytes / REBUILT_BYTES_PER_MS).into());
        let timeout = LETTER_TIMEOUT + 3 * self.round_trip() + rebuild;
        let order = self.some(self.witnesses());
        if let Ok(Some(letter)) = self.hasty().first_among(order, timeout, ask).await {
            return Ok(Some(letter));
        }
        // Only the whole bundle proves that there is no row, or that nothing was left out.
        let bundle = self.bundle(header.id()).await?;
        let (finality, to) = (Finality::of_block(proof.clone()), to.clone());
        Ok(blocking(move || Opened::new(&bundle).ok()?.letter(&to, finality)).await)
    }
}
