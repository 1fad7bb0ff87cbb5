//! Reads whose answers a hash or a proof verifies.

use crate::{Client, Code, Error, blocking, draft::describes, sizes::Size};
use bytes::Bytes;
use lattice_http::only_final;
use lattice_protocol::{
    BlockId, ChainName, Digest, Header, MAX_BUNDLE_BYTES, Proof, ProofError, Rules, RulingKind,
    TimedRules, ValidatorIndex,
};
use std::time::Duration;

/// A second validator is asked for a bundle after this long, and its transfer at this speed.
const BUNDLE_TIMEOUT: Duration = Duration::from_millis(1500);
const BUNDLE_BYTES_PER_MS: u64 = 4000;
/// The size of rules is not known before they come. This is the usual cap of a module, in hex.
const RULES_BYTES: u64 = 8 << 20;
/// Nearly every proof has one relay header.
pub(crate) const USUAL_HEADERS: usize = 16;
const SECOND_OPINIONS: usize = 8;

/// "Not final" is taken from a few validators, unconfirmed. So where no honest one says it, it
/// must not count as a denial.
fn without_not_final(error: Error) -> Error {
    match error.code() {
        Some(Code::NotFinal) => Error::lie("finality has no bearing on that"),
        _ => error,
    }
}

/// Any other bad proof takes one liar, but this one takes a quorum's keys.
fn raise_alarm(error: &ProofError) {
    static RAISED: std::sync::Once = std::sync::Once::new();
    if *error == ProofError::RivalLink {
        RAISED.call_once(|| tracing::error!("a validator sent a forged proof: {error}"));
    }
}

impl Client {
    /// The rules of the terms with this hash, which a block of the chain may still name.
    pub async fn rules(
        &self,
        chain: &ChainName,
        number: u64,
        hash: Digest,
    ) -> Result<Rules, Error> {
        Ok(self.timed_rules(chain, number, hash).await?.rules)
    }

    /// The same, with their time.
    pub async fn timed_rules(
        &self,
        chain: &ChainName,
        number: u64,
        hash: Digest,
    ) -> Result<TimedRules, Error> {
        let mut known = self.validator_set().genesis().chains.iter();
        if let Some(first) = known.find(|it| it.name == *chain && it.terms().hash() == hash) {
            return Ok(first.timed_rules());
        }
        let hint = self.hint(Duration::ZERO);
        let path = &format!("/v1/chains/{chain}/rules?{hint}number={number}&hash={hash}");
        let ask = |at| async move {
            let is_it = |rules: &TimedRules| rules.hash() == hash;
            let rules = self.get_large(at, path, is_it).await.map_err(without_not_final)?;
            let other = || Code::WrongRules.because("it gave other rules").into();
            is_it(&rules).then_some(rules).ok_or_else(other)
        };
        // Copies would share our link, so callers take turns, and validators are added slowly.
        let timeout = BUNDLE_TIMEOUT + Duration::from_millis(RULES_BYTES / BUNDLE_BYTES_PER_MS);
        let fetch = || self.first_among(self.some(self.0.config.most_asked), timeout, ask);
        self.0.fetched_rules.place(hash).get_or_try_init(fetch).await.cloned()
    }

    /// A block's header, and the validator that gave it.
    async fn header(&self, id: BlockId) -> Result<(ValidatorIndex, Header), Error> {
        let ask = |at| async move {
            let status = self.polling().claimed_status(at, id, None).await;
            Ok((at, status.map_err(without_not_final)?.header))
        };
        match self.first(ask).await {
            // An invalid block's chunks can outlast its ruling.
            Err(error) if !error.is_lasting() || error.code() == Some(Code::Expired) => {
                self.ask_a_holder(id).await.or(Err(error))
            }
            found => found,
        }
    }

    /// Verified against its id.
    pub async fn header_of(&self, id: BlockId) -> Result<Header, Error> {
        Ok(self.header(id).await?.1)
    }

    /// The header of a block whose chunks are held, verified against its id. Validators that cannot
    /// rule out a forgotten ruling give no status, but they do give this.
    pub async fn held_header(&self, id: BlockId) -> Result<Header, Error> {
        Ok(self.ask_a_holder(id).await?.1)
    }

    async fn ask_a_holder(&self, id: BlockId) -> Result<(ValidatorIndex, Header), Error> {
        let ask = |at| async move {
            let path = format!("/v1/blocks/{id}/header");
            let header = self.get_sized::<Header>(Size::Short, at, &path).await.ok();
            let absent = || Code::Unavailable.because("it lacks the block's header").into();
            header.filter(|header| header.id() == id).map(|it| (at, it)).ok_or_else(absent)
        };
        self.first(ask).await
    }

    /// A saved block's bundle, verified against its id.
    pub async fn bundle(&self, id: BlockId) -> Result<Bytes, Error> {
        self.in_any_epoch(|it| async move { it.own_bundle(id).await }, |_, bundle| Ok(bundle)).await
    }

    async fn own_bundle(&self, id: BlockId) -> Result<Bytes, Error> {
        let (awake, header) = self.header(id).await?;
        // A rebuild is silent for long, so begin with a validator that has just shown itself alive.
        let mut order = self.some(self.0.config.most_asked);
        order.retain(|&other| other != awake);
        order.insert(0, awake);
        let transfer = u64::from(header.bundle_bytes) / BUNDLE_BYTES_PER_MS;
        let timeout = BUNDLE_TIMEOUT + Duration::from_millis(transfer);
        self.first_among(order, timeout, |at| self.bundle_at(at, &header)).await
    }

    /// The bundle of `header` from one validator, verified.
    pub async fn bundle_at(&self, at: ValidatorIndex, header: &Header) -> Result<Bytes, Error> {
        let path = format!("/v1/blocks/{}/bundle", header.id());
        // A header that matches its id may still be made up, by whoever chose the id.
        let limit = header.bundle_bytes.min(MAX_BUNDLE_BYTES) as usize;
        let bundle = self.get_bytes(at, &path, limit, self.0.config.transfer_time).await;
        let bundle = bundle.map_err(without_not_final)?;
        let (validator_set, header) = (self.validator_set().clone(), header.clone());
        let genuine =
            blocking(move || describes(&validator_set, &header, &bundle).then_some(bundle));
        genuine.await.ok_or_else(|| Error::lie("that is not the block's bundle"))
    }

    pub(crate) async fn verified(&self, proof: Proof) -> Result<Proof, Error> {
        let carried = self.0.carried.as_ref();
        let validator_set = carried.unwrap_or(self.validator_set()).clone();
        // A liar could leave out the links, which whoever gets the proof from us may need.
        let verified = blocking(move || {
            proof.verify_in_its_epoch(&validator_set).inspect_err(raise_alarm)?;
            let is_linked = validator_set.is_linked() || proof.genesis != validator_set.hash();
            let proof = Proof { anchor: None, ..proof };
            is_linked.then(|| validator_set.linked(proof)).ok_or(ProofError::OtherGenesis)
        });
        let proof = verified.await.map_err(|error| match error {
            // The old validators know no better.
            ProofError::LeftBehind if carried.is_some() => Code::NotFinal.because(error).into(),
            _ => Error::lie(error),
        })?;
        self.unless_left_behind(&proof).await?;
        self.remember_proof(&proof);
        Ok(proof)
    }

    /// The same for a caller that goes by it.
    pub(crate) async fn believed(&self, proof: Proof) -> Result<Proof, Error> {
        let proof = self.verified(proof).await?;
        self.unless_forged(&proof).await.map(|()| proof)
    }

    /// The verified proof of a block's end, from one validator, which may wait for it.
    pub async fn ruling_at(
        &self,
        at: ValidatorIndex,
        id: BlockId,
        wait: Duration,
    ) -> Result<Proof, Error> {
        let path = format!("/v1/blocks/{id}/ruling?{}{}", self.hint(wait), self.since());
        let proof: Proof = self.poll(Size::Proof, at, &path, wait).await?;
        if proof.ruling.block != id || !proof.ruling.kind.is_ending() {
            return Err(Error::lie("that is not the block's end"));
        }
        self.believed(proof).await
    }

    /// The verified proof that a block is final, invalid or orphaned.
    pub async fn ruling(&self, id: BlockId) -> Result<Proof, Error> {
        let read = |it: Self| async move {
            let ask = |at| it.ruling_at(at, id, Duration::ZERO);
            Ok(it.unpadded(it.first(ask).await?, ask).await)
        };
        self.in_any_epoch(read, |_, proof| Ok(proof)).await
    }

    /// The verified proof that the relay chain has ruled a block final. If this client has its quick
    /// proof, it waits for that.
    pub async fn proof(&self, id: BlockId) -> Result<Proof, Error> {
        let is_due = self.memory().borrow().quick.values().any(|tip| tip.id == id);
        Ok(only_final(if is_due { self.wait_ruling(id).await } else { self.ruling(id).await? })?)
    }

    /// Waits, through any outage, for the verified proof of a block's end.
    pub async fn wait_ruling(&self, id: BlockId) -> Proof {
        let proof = self.watch(|at, wait| self.ruling_at(at, id, wait)).await;
        self.unpadded(proof, |at| self.ruling_at(at, id, Duration::ZERO)).await
    }

    async fn final_block_at(
        &self,
        at: ValidatorIndex,
        block: (&ChainName, u64),
        wait: Duration,
    ) -> Result<Proof, Error> {
        self.believed(self.claimed_final_block(at, block, "", wait).await?).await
    }

    /// It is not verified.
    pub(crate) async fn claimed_final_block(
        &self,
        at: ValidatorIndex,
        (chain, number): (&ChainName, u64),
        query: &str,
        wait: Duration,
    ) -> Result<Proof, Error> {
        let (hint, since) = (self.hint(wait), self.since());
        let path = format!("/v1/chains/{chain}/final/{number}?{query}{hint}{since}");
        let proof: Proof = self.poll(Size::Proof, at, &path, wait).await?;
        let Header { chain: named, number: numbered, .. } = &proof.header;
        if (named, *numbered, proof.ruling.kind) != (chain, number, RulingKind::Final) {
            return Err(Error::lie("that is not the final block"));
        }
        Ok(proof)
    }

    /// The verified finality proof of a chain's block with this number.
    pub async fn final_block(&self, chain: &ChainName, number: u64) -> Result<Proof, Error> {
        let ask = |at| self.final_block_at(at, (chain, number), Duration::ZERO);
        Ok(self.unpadded(self.first(ask).await?, ask).await)
    }

    /// Waits, through any outage, for [`Client::final_block`].
    pub async fn wait_final_block(&self, chain: &ChainName, number: u64) -> Proof {
        let ask = |at, wait| self.final_block_at(at, (chain, number), wait);
        self.unpadded(self.watch(ask).await, |at| ask(at, Duration::ZERO)).await
    }

    /// A liar can lead a proof through all later relay headers, and it stays genuine. So a long one
    /// gives way to the shortest that a few others have.
    async fn unpadded<F: Future<Output = Result<Proof, Error>>>(
        &self,
        mut proof: Proof,
        ask: impl Fn(ValidatorIndex) -> F,
    ) -> Proof {
        let length = |proof: &Proof| proof.finality_certificate.headers.len();
        if length(&proof) > USUAL_HEADERS {
            let mut left = self.certain().min(SECOND_OPINIONS);
            let judge = |answer: Result<Proof, Error>| {
                let other = answer.ok()?;
                if length(&other) < length(&proof) {
                    proof = other;
                }
                left -= 1;
                (left == 0 || length(&proof) <= USUAL_HEADERS).then_some(())
            };
            let reach = (2, self.some(self.0.config.most_asked));
            let query = Box::pin(self.quorum_query(reach, self.silence(), ask, judge));
            _ = tokio::time::timeout(self.0.config.request_time, query).await;
        }
        proof
    }
}
