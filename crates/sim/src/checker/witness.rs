//! Hears every message as it is sent, and remembers what each honest validator has signed.

use super::{Truth, Violation};
use bytes::Bytes;
use lattice_host::Lane;
use lattice_log::wire::{self, About, EngineMessage, Kind, LogMessage};
use lattice_protocol::{
    BlockId, Digest, Entry, RelayHeader, Roster, Serial, ValidatorIndex, Verdict, decode, encode,
};
use lattice_store::disk::{Image, SimDisk};
use lattice_validator::wire::Message;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

pub struct Witness {
    roster: Arc<Roster>,
    disks: Vec<SimDisk>,
    /// Disks as they were just before bits flipped.
    before_rot: Vec<(ValidatorIndex, Image)>,
    /// What each honest validator signed in each view.
    votes: BTreeMap<(ValidatorIndex, u64, Kind), Option<Digest>>,
    /// Who has sent a vote to finalize each view.
    finalizers: BTreeMap<u64, BTreeSet<ValidatorIndex>>,
    /// No view beyond this one can be final yet.
    final_view: u64,
    /// `final_view` when a beacon share for each height first left an honest validator.
    shares: BTreeMap<u64, (ValidatorIndex, u64)>,
    verdicts: BTreeSet<(Serial, ValidatorIndex, Verdict)>,
}

impl Witness {
    pub fn new(roster: Arc<Roster>, disks: Vec<SimDisk>) -> Self {
        let (before_rot, votes, finalizers, shares, verdicts) = Default::default();
        Self { roster, disks, before_rot, votes, finalizers, final_view: 0, shares, verdicts }
    }

    pub fn forgive_past(&mut self, validator: ValidatorIndex) {
        self.votes.retain(|vote, _| vote.0 != validator);
    }

    pub fn remember_disk(&mut self, validator: ValidatorIndex) {
        self.before_rot.push((validator, self.disks[usize::from(validator)].copy()));
    }

    pub fn hear(
        &mut self,
        from: ValidatorIndex,
        honest: bool,
        lane: Lane,
        message: &Bytes,
        truths: &BTreeMap<BlockId, Arc<Truth>>,
    ) -> Result<(), Violation> {
        match lane {
            Lane::Engine => match EngineMessage::decode(message) {
                Some(EngineMessage::Vote { vote, .. }) => self.hear_vote(from, honest, &vote),
                // A validator's own vote may leave it inside a certificate alone.
                Some(EngineMessage::Certificate(bytes)) if honest => {
                    let certificate = wire::certificate(&self.roster, &bytes);
                    let own = certificate.is_some_and(|one| wire::signers(&one).any(|v| v == from));
                    if own { self.hear_vote(from, honest, &bytes) } else { Ok(()) }
                }
                _ => Ok(()),
            },
            Lane::Log if honest => {
                if let Some(LogMessage::Entries(entries)) = LogMessage::decode(message) {
                    entries.iter().for_each(|entry| self.hear_entry(from, entry));
                }
                Ok(())
            }
            Lane::Duty if honest => {
                decode(message).map_or(Ok(()), |m| self.hear_duty(from, m, truths))
            }
            _ => Ok(()),
        }
    }

    fn hear_vote(
        &mut self,
        from: ValidatorIndex,
        honest: bool,
        vote: &Bytes,
    ) -> Result<(), Violation> {
        let Some(About { view, kind, payload }) = About::read(vote) else { return Ok(()) };
        if kind == Kind::Finalize {
            let finalizers = self.finalizers.entry(view).or_default();
            finalizers.insert(from);
            // Whoever assembles the certificate need not have sent its own vote.
            if finalizers.len() + 1 >= self.roster.committee().quorum() {
                self.final_view = self.final_view.max(view);
            }
        }
        if !honest {
            return Ok(());
        }
        let first = *self.votes.entry((from, view, kind)).or_insert(payload);
        let signed = |kind| self.votes.contains_key(&(from, view, kind));
        let what = match () {
            () if first != payload => format!("it signed {kind:?} for two blocks"),
            () if signed(Kind::Nullify) && signed(Kind::Finalize) => {
                "it signed both Nullify and Finalize".into()
            }
            () => return Ok(()),
        };
        Err(Violation::Contradiction(from, format!("{what} in view {view}")))
    }

    /// Notes an entry, if it is `signer`'s own verdict.
    pub fn hear_entry(&mut self, signer: ValidatorIndex, entry: &Entry) {
        match entry {
            Entry::Approval(approval) if approval.validator == signer => {
                self.verdicts.insert((approval.serial, signer, Verdict::Valid));
            }
            Entry::Votes(votes) if votes.body.validator == signer => {
                let verdicts = votes.body.verdicts.iter();
                self.verdicts.extend(verdicts.map(|&(serial, verdict)| (serial, signer, verdict)));
            }
            _ => {}
        }
    }

    fn hear_duty(
        &mut self,
        from: ValidatorIndex,
        message: Message,
        truths: &BTreeMap<BlockId, Arc<Truth>>,
    ) -> Result<(), Violation> {
        match message {
            Message::Backing(backing) if backing.body.validator == from => {
                let block = backing.body.block;
                let valid = truths.get(&block).is_some_and(|one| one.verdict() == Verdict::Valid);
                valid.then_some(()).ok_or(Violation::FalseVerdict(from, block))
            }
            Message::Receipt(receipt) => {
                let held = truths.get(&receipt.block).is_some_and(|truth| self.holds(from, truth));
                held.then_some(()).ok_or(Violation::FalseReceipt(from, receipt.block))
            }
            Message::Share(share) => {
                self.shares.entry(share.height).or_insert((from, self.final_view));
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Whether the right chunk, with its proof, would survive a loss of power now.
    fn holds(&self, holder: ValidatorIndex, truth: &Truth) -> bool {
        let index = self.roster.committee().chunk_of(&truth.id(), holder);
        let chunk = encode(&truth.chunks.chunk(index));
        self.disks[usize::from(holder)].copy().contains(&chunk)
            || self.before_rot.iter().any(|(owner, disk)| *owner == holder && disk.contains(&chunk))
    }

    /// Checks what needed the final `log`: verdicts on serials, and the timing of shares.
    pub fn review(
        &self,
        log: &[RelayHeader],
        truth: impl Fn(Serial) -> Option<Arc<Truth>>,
    ) -> Result<(), Violation> {
        for &(serial, signer, verdict) in &self.verdicts {
            if let Some(truth) = truth(serial).filter(|truth| truth.verdict() != verdict) {
                return Err(Violation::FalseVerdict(signer, truth.id()));
            }
        }
        for (&height, &(signer, final_view)) in &self.shares {
            let header = log.iter().find(|header| header.height == height);
            if header.is_some_and(|header| header.view > final_view) {
                return Err(Violation::EarlyShare(signer, height));
            }
        }
        Ok(())
    }
}
