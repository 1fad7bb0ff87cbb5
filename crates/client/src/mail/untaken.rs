//! Reading from a sender's *keepers*, the validators that keep its untaken messages beyond their bundles.

use crate::{
    Client, Code, Error, blocking,
    wire::{DepotWord, Untaken},
};
use bytes::Bytes;
use lattice_mail::{Depot, Letter, keepers};
use lattice_protocol::{ChainName, MAX_BUNDLE_BYTES, ValidatorIndex, decode};

/// The sender and the receiver.
type Pair<'a> = (&'a ChainName, &'a ChainName);

impl Client {
    /// The sender's keepers, best records first, and how many of them must deny a thing.
    fn keepers(&self, from: &ChainName) -> (Vec<ValidatorIndex>, usize) {
        let (all, mut order) = (keepers(self.validator_set(), from), self.some(usize::MAX));
        order.retain(|it| all.contains(it));
        (order, all.len() - (all.len() - 1) / 3)
    }

    /// How many of a chain's messages wait and are kept, in the middle one of most keepers' accounts.
    pub async fn untaken(&self, from: &ChainName) -> Result<Untaken, Error> {
        let ((order, most), path) = (self.keepers(from), &format!("/v1/chains/{from}/untaken"));
        let mut accounts: Vec<Untaken> = Vec::new();
        let judge = |answer: Result<Untaken, Error>| {
            accounts.extend(answer);
            (accounts.len() == most).then_some(())
        };
        let ask = |at| self.get(at, path);
        self.quorum_query((most, order), self.silence(), ask, judge).await;
        accounts.sort_by_key(Untaken::unkept);
        accounts.get(accounts.len() / 2).cloned().ok_or_else(|| too_few(from))
    }

    /// One keeper's word on whether messages from one chain wait for the other.
    pub async fn hint_of_untaken(&self, from: &ChainName, to: &ChainName) -> Result<bool, Error> {
        let path = &format!("/v1/chains/{from}/untaken?to={to}");
        let ask = |at| self.get::<Untaken>(at, path);
        let said = self.quorum_query((1, self.keepers(from).0), self.silence(), ask, Result::ok);
        Ok(said.await.ok_or_else(|| too_few(from))?.0.contains_key(to))
    }

    /// A verified letter with the first messages that keepers have from number `least` on. It begins later,
    /// or there is none, only if two thirds of them have no earlier one.
    pub async fn untaken_letter(
        &self,
        pair: Pair<'_>,
        least: u64,
    ) -> Result<Option<Letter>, Error> {
        let ask = async |at| {
            let letter = self.letter_at(at, pair, format!("after={least}")).await?;
            let Some(first) = letter.as_ref().map(|it| it.numbers().min()) else { return Ok(None) };
            let first = first.filter(|it| *it >= least).ok_or_else(not_asked_for)?;
            // A letter is not signed, so anybody on the way could have put a later one in its place.
            let earlier = format!("after={least}&before={first}");
            if first > least && self.letter_at(at, pair, earlier).await?.is_some() {
                return Err(not_asked_for());
            }
            Ok(letter)
        };
        self.of_keepers(pair.0, least, ask).await
    }

    /// An empty letter at number `end`, whose hashes go beyond this `message`.
    pub(super) async fn kept_anchor(
        &self,
        pair: Pair<'_>,
        end: u64,
        message: u64,
    ) -> Result<Option<Letter>, Error> {
        let ask = async |at| match self
            .letter_at(at, pair, format!("after={end}&hashes={message}"))
            .await?
        {
            Some(it) if it.numbers() != (end..end) || it.source.sent() <= message => {
                Err(not_asked_for())
            }
            anchor => Ok(anchor),
        };
        self.of_keepers(pair.0, end, ask).await
    }

    /// The earliest letter. One that begins with number `least` ends the search.
    async fn of_keepers<F: Future<Output = Result<Option<Letter>, Error>>>(
        &self,
        from: &ChainName,
        least: u64,
        ask: impl Fn(ValidatorIndex) -> F,
    ) -> Result<Option<Letter>, Error> {
        let ((order, mut needed), mut earliest) = (self.keepers(from), None::<Letter>);
        let judge = |answer: Result<Option<Letter>, Error>| {
            let letters = answer.ok()?.into_iter().chain(earliest.take());
            earliest = letters.min_by_key(|it| it.numbers().start);
            needed -= 1;
            let is_first = earliest.as_ref().is_some_and(|it| it.numbers().start == least);
            (is_first || needed == 0).then_some(())
        };
        let is_decided = self.quorum_query((1, order), self.silence(), ask, judge).await;
        is_decided.map(|()| earliest).ok_or_else(|| too_few(from))
    }

    /// `None` is that keeper's signed denial.
    async fn letter_at(
        &self,
        at: ValidatorIndex,
        (from, to): Pair<'_>,
        query: String,
    ) -> Result<Option<Letter>, Error> {
        let path = &format!("/v1/chains/{from}/untaken/{to}?{query}");
        match self.get_bytes(at, path, MAX_BUNDLE_BYTES as usize, self.0.config.transfer_time).await
        {
            Err(no) if no.code() == Some(Code::NoRecord) => Ok(None),
            bytes => self.of_this_epoch(bytes?, (from, to)).await.map(Some),
        }
    }

    /// Keepers renew their proofs, so retired keys need not be trusted.
    async fn of_this_epoch(&self, bytes: Bytes, (from, to): Pair<'_>) -> Result<Letter, Error> {
        let (validator_set, from, to) = (self.validator_set().clone(), from.clone(), to.clone());
        let verify = move || {
            let epoch = validator_set.epoch();
            decode(&bytes).ok().filter(|it: &Letter| {
                *it.sender() == from
                    && it.source.finality.is_fit(&(epoch..=epoch))
                    && it.verify(&validator_set, &to).is_ok()
            })
        };
        blocking(verify).await.ok_or_else(not_asked_for)
    }

    /// All that one keeper has of a sender, and its word on whether it has looked everywhere.
    pub async fn copy_of_untaken(
        &self,
        at: ValidatorIndex,
        from: &ChainName,
        most_bytes: usize,
    ) -> Result<(bool, Depot), Error> {
        let DepotWord { whole, hash } = self.get(at, &format!("/v1/untaken/{from}")).await?;
        let (path, time) = (&format!("/v1/untaken/{from}/copy"), self.0.config.transfer_time);
        let bytes = self.get_bytes(at, path, most_bytes, time).await?;
        let read = move || decode(&bytes).ok().filter(|it: &Depot| it.hash() == hash);
        let changed = || Code::Unavailable.because("its copy has just changed");
        Ok((whole, blocking(read).await.ok_or_else(changed)?))
    }
}

fn not_asked_for() -> Error {
    Error::lie("that is not the letter that was asked for")
}

fn too_few(from: &ChainName) -> Error {
    Code::Unavailable
        .because(format!("too few validators answer for the messages of {from}"))
        .into()
}
