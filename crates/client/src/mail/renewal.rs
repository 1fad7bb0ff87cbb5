//! Giving old letters a proof of this epoch.
//!
//! The sender's newest mailbox has every message that it ever sent in its log. So an *anchor* is
//! enough: an empty letter with that row, and the few hashes between the old letters and its end.

use crate::{Client, Code, Error, blocking};
use lattice_mail::{Finality, Flaw, Lacks, Letter, Pile, Source};
use lattice_protocol::{ChainName, Proof};
use std::ops::Range;

/// What the sender's own gateway has kept, and validators may not have any more.
pub trait Shelf: Sync {
    fn source(&self, finality: Finality) -> Option<Source>;
    /// An error means that it may have one.
    fn letter_with(
        &self,
        message: u64,
    ) -> impl Future<Output = Result<Option<Letter>, Error>> + Send;
}

impl Shelf for () {
    fn source(&self, _: Finality) -> Option<Source> {
        None
    }

    async fn letter_with(&self, _: u64) -> Result<Option<Letter>, Error> {
        Ok(None)
    }
}

fn gone(chain: &ChainName) -> Error {
    Code::Expired.because(format!("the later blocks of {chain} have expired")).into()
}

impl Client {
    /// A chain's final tip, of number `least` or later, and a proof of this epoch for it.
    pub async fn proven_tip(
        &self,
        chain: &ChainName,
        least: u64,
    ) -> Result<(Proof, Finality), Error> {
        let proof = self.chain_proof(chain, 0).await?;
        let number = proof.chain.finalized.number;
        if number < least {
            return Err(Code::Unavailable
                .because(format!("the tip of {chain} has not been proven yet"))
                .into());
        }
        let tip = self.polling().final_block(chain, number).await?;
        let finality = Finality::of_tip(self.validator_set().epoch(), tip.header.clone(), proof);
        Ok((tip, finality))
    }

    /// An anchor for the run of the pile's messages that begins with number `first`. If a later message
    /// is lost, it is for as much of that run as can be proven without it, or else only for skipping.
    pub async fn anchor(
        &self,
        (from, to): (&ChainName, &ChainName),
        (pile, first): (&Pile, u64),
        shelf: &impl Shelf,
    ) -> Result<Letter, Error> {
        let newest =
            pile.letters().map(|it| &it.source).max_by_key(|it| it.finality.header().number);
        let least = newest.map_or(1, |source| source.finality.header().number);
        let (tip, finality) = self.proven_tip(from, least).await?;
        let kept = newest.filter(|source| *source.finality.header() == tip.header);
        let source = match kept.cloned().or_else(|| shelf.source(finality.clone())) {
            Some(source) => source,
            None => self.source(&tip, to).await?,
        };
        let source = Source { finality, ..source };
        let mut end = pile.lacks(first);
        loop {
            let is_inside = (first + 1..source.sent()).contains(&end);
            end = if is_inside { end } else { source.sent() };
            let last = pile.letters().find(|letter| letter.numbers().end == end);
            let known = Vec::from_iter(last.into_iter().chain(pile.anchor.as_deref()).cloned());
            match self.joined((&tip, to), (&source, end..end), known, (pile, shelf)).await {
                // The root of a larger subtree around the lost message may be known. This is its start.
                Err(error) if is_inside && error.code() == Some(Code::Expired) => end &= end - 1,
                anchor => return self.genuine(anchor?, to).await,
            }
        }
    }

    /// An idle sender's last bundle expires, and its mailbox does not.
    pub(super) async fn source(&self, tip: &Proof, to: &ChainName) -> Result<Source, Error> {
        if let Some(letter) = self.letter(tip, to, u64::MAX).await? {
            return Ok(letter.source);
        }
        match self.idle_mailbox(tip.header.mailbox().ok_or_else(|| gone(&tip.header.chain))?).await
        {
            Err(error) if error.is_lasting() => Err(gone(&tip.header.chain)),
            mailbox => mailbox?
                .source(to, Finality::of_block(tip.clone()))
                .ok_or_else(|| gone(&tip.header.chain)),
        }
    }

    /// Completes a letter that has the source of `tip` and lacks the hashes after its messages.
    /// There is none if the chain has not sent them.
    pub async fn proven(
        &self,
        tip: &Proof,
        to: &ChainName,
        claim: Letter,
        shelf: &impl Shelf,
    ) -> Result<Option<Letter>, Error> {
        let (source, numbers) = (claim.source.clone(), claim.numbers());
        if numbers.end > source.sent() {
            return Ok(None);
        }
        let letter = self
            .joined((tip, to), (&source, numbers), vec![claim], (&Pile::default(), shelf))
            .await?;
        let (validator_set, to) = (self.validator_set().clone(), to.clone());
        blocking(move || match letter.verify(&validator_set, &to) {
            Ok(()) => Ok(Some(letter)),
            Err(Flaw::Forged(_)) => Ok(None),
            Err(flaw) => Err(Code::WrongMail.because(flaw).into()),
        })
        .await
    }

    /// [`Letter::join`], with whichever further letters it needs. It is not verified.
    async fn joined(
        &self,
        (tip, to): (&Proof, &ChainName),
        (source, numbers): (&Source, Range<u64>),
        mut known: Vec<Letter>,
        (pile, shelf): (&Pile, &impl Shelf),
    ) -> Result<Letter, Error> {
        loop {
            let message = match Letter::join(&known, source, numbers.clone()) {
                Ok(letter) => return Ok(letter),
                Err(Lacks(message)) => message,
            };
            let held = pile.letters().find(|letter| letter.numbers().contains(&message));
            let letter = match (held.cloned(), shelf.letter_with(message).await) {
                (Some(letter), _) | (_, Ok(Some(letter))) => Some(letter),
                (None, unshelved) => {
                    let hashes = self.kept_anchor((&tip.header.chain, to), numbers.end, message);
                    match self.letter_with(tip, to, message).await? {
                        None => hashes.await?,
                        letter => letter,
                    }
                    .map_or(unshelved, |it| Ok(Some(it)))?
                }
            };
            known.push(
                letter
                    .filter(|letter| !known.contains(letter))
                    .ok_or_else(|| gone(&tip.header.chain))?,
            );
        }
    }

    /// The same messages under a proof of this epoch, or the first of them if a later one is lost.
    /// Retired keys could have forged the proof that they have.
    pub async fn renewed(
        &self,
        letter: &Letter,
        to: &ChainName,
        shelf: &impl Shelf,
    ) -> Result<Letter, Error> {
        let (mut pile, numbers) = (Pile::default(), letter.numbers());
        if pile.add(letter, 0, usize::MAX).is_none() {
            pile.anchor = Some(letter.clone().into());
        }
        let anchor = self.anchor((letter.sender(), to), (&pile, numbers.start), shelf).await?;
        if numbers.is_empty() {
            return Ok(anchor);
        }
        let (end, sent) = (anchor.numbers().end, anchor.source.sent());
        let numbers = if end < sent { numbers.start..end } else { numbers };
        let joined = Letter::join([letter, &anchor], &anchor.source, numbers.clone());
        if joined.is_err() && numbers.end < end {
            return Err(gone(letter.sender()));
        }
        self.genuine(joined.map_err(|_| Code::WrongMail.because("the letter was never sent"))?, to)
            .await
    }

    /// Gives the letter back if it verifies.
    pub async fn genuine(&self, letter: Letter, to: &ChainName) -> Result<Letter, Error> {
        let (validator_set, to) = (self.validator_set().clone(), to.clone());
        let verified = blocking(move || letter.verify(&validator_set, &to).map(|()| letter)).await;
        Ok(verified.map_err(|flaw| Code::WrongMail.because(flaw))?)
    }
}
