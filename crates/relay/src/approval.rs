//! The draw (R5), and the certificate that approves a block (R6).
//!
//! Who checks, and when more join, is not decided here: the relay chain sees only finished
//! certificates. Loose approvals reach it only as evidence against a block that looks invalid.

use crate::{Pending, Rejection, State, draft::Draft, event::about};
use lattice_protocol::{
    Approvals, Assignment, BadSignature, Beacon, Draw, Level, Serial, ValidatorIndex, ValidatorSet,
};

impl State {
    /// The heights that included a pending block, and whose beacon is not on the relay chain.
    pub fn awaited_beacons(&self) -> Vec<u64> {
        self.awaited_signals().chain(self.pending.undrawn().keys().copied()).collect()
    }

    /// The blocks that await the beacon of this height.
    pub fn undrawn(&self, height: u64) -> impl Iterator<Item = Serial> {
        self.pending.undrawn().get(&height).into_iter().flatten().copied()
    }

    /// How long ago this block's beacon reached the relay chain, without the chain's stalls. It is
    /// the same for every validator, and survives restarts.
    pub fn age_ms(&self, block: &Pending) -> u64 {
        block.drawn_at.map_or(0, |drawn| self.now.steady_ms - drawn.steady_ms)
    }

    /// The tranche of this assignment, if it is genuine and its owner had a ticket for the block.
    pub fn tranche(
        &self,
        validator_set: &ValidatorSet,
        draw: &Draw,
        assignment: &Assignment,
    ) -> Option<Level> {
        let commitment = self.commitments.ticket(assignment.validator, draw.serial)?;
        assignment
            .opens(validator_set, draw.serial, &commitment.body)
            .then(|| assignment.tranche(validator_set, draw))
    }

    pub(crate) fn vet_beacon(&self, beacon: &Beacon) -> Result<(), Rejection> {
        if beacon.height > self.height() {
            return Err(Rejection::Awaits("its height"));
        }
        self.undrawn(beacon.height).next().map(drop).ok_or(Rejection::Obsolete)
    }

    /// The block that these approvals are for, if it still lacks its approval.
    fn vet_approvals(
        &self,
        validator_set: &ValidatorSet,
        all: &Approvals,
    ) -> Result<&Pending, Rejection> {
        let Approvals { serial, approvals } = all;
        // No level needs more, and no more can be liars.
        if !(1..=validator_set.thresholds().faulty() + 1).contains(&approvals.len())
            || !approvals.is_sorted_by(|a, b| a.validator < b.validator)
        {
            return Err(Rejection::OutOfRange("the list of approvers"));
        }
        if *serial >= self.next_serial {
            return Err(Rejection::Awaits("its block"));
        }
        self.pending_at(*serial)
            .filter(|block| !block.approved)
            .map(|b| &**b)
            .ok_or(Rejection::Obsolete)
    }

    pub(crate) fn vet_certificate(
        &self,
        validator_set: &ValidatorSet,
        certificate: &Approvals,
    ) -> Result<Draw, Rejection> {
        let block = self.vet_approvals(validator_set, certificate)?;
        if block.certificate.is_some() {
            return Err(Rejection::Duplicate);
        }
        for approval in &certificate.approvals {
            if self.is_disabled(approval.validator) {
                return Err(Rejection::Disabled(approval.validator));
            }
            if !self.has_ticket(approval.validator, block.serial) {
                return Err(Rejection::NoTicket(approval.validator));
            }
        }
        block.draw().ok_or(Rejection::Awaits("the beacon"))
    }

    /// Every validator must verify and store evidence, so false disputes must not attract any.
    pub(crate) fn vet_evidence(
        &self,
        validator_set: &ValidatorSet,
        all: &Approvals,
    ) -> Result<(), Rejection> {
        let block = self.vet_approvals(validator_set, all)?;
        let is_new = |one: ValidatorIndex| !block.has_approved(one) && !self.is_disabled(one);
        if !all.approvals.iter().any(|approval| is_new(approval.validator)) {
            return Err(Rejection::Duplicate);
        }
        block.looks_invalid().then_some(()).ok_or(Rejection::Awaits("votes against the block"))
    }
}

impl Draft<'_> {
    pub fn draw(&mut self, beacon: &Beacon) -> Result<(), Rejection> {
        // R5: no honest share exists for a height that is still being proposed.
        if beacon.height >= self.state.height() {
            return Err(Rejection::Awaits("its height"));
        }
        self.state.vet_beacon(beacon)?;
        beacon.check(self.validator_set)?;
        self.state.groups.observe(beacon);
        let (now, time_ms) = (self.state.now, self.state.time_ms);
        for serial in self.state.pending.take_undrawn(beacon.height) {
            let block = self.state.edit_pending(serial);
            block.beacon = Some(*beacon);
            block.drawn_at = Some(now);
            block.drawn_ms = Some(time_ms);
            self.events.push(about!(block, Drawn));
        }
        Ok(())
    }

    /// R6. Its level is its highest tranche, and it has no approval more than that level needs.
    pub fn certificate(&mut self, certificate: &Approvals) -> Result<(), Rejection> {
        const FORGED: BadSignature = BadSignature("approval certificate");
        let draw = self.state.vet_certificate(self.validator_set, certificate)?;
        let mut level = 0;
        for approval in &certificate.approvals {
            let assignment = approval.assignment(self.validator_set, draw.serial);
            level = level
                .max(self.state.tranche(self.validator_set, &draw, &assignment).ok_or(FORGED)?);
        }
        if certificate.approvals.len() != self.validator_set.needs().at(level) {
            return Err(FORGED.into());
        }
        let signers = certificate.approvals.iter().map(|approval| approval.validator).collect();
        let block = self.state.edit_pending(draw.serial);
        block.certificate = Some((level, signers));
        block.keep(certificate);
        self.certified.insert(draw.serial);
        Ok(())
    }

    /// R9: approvals that will be punished if the dispute finds the block invalid.
    pub fn evidence(&mut self, all: &Approvals) -> Result<(), Rejection> {
        self.state.vet_evidence(self.validator_set, all)?;
        for approval in &all.approvals {
            let commitment = self.state.commitments.ticket(approval.validator, all.serial);
            let assignment = approval.assignment(self.validator_set, all.serial);
            if !commitment.is_some_and(|commitment| {
                assignment.opens(self.validator_set, all.serial, &commitment.body)
            }) {
                return Err(BadSignature("approval").into());
            }
        }
        self.state.edit_pending(all.serial).keep(all);
        Ok(())
    }

    /// Approves the blocks whose certificates came in this relay block, unless it has also disabled
    /// one of their signers.
    pub fn approve(&mut self) {
        for serial in std::mem::take(&mut self.certified) {
            let Some(block) = self.state.pending_at(serial).filter(|block| !block.approved) else {
                continue;
            };
            let signers = block.certificate.iter().flat_map(|c| c.1.iter());
            if signers.into_iter().any(|signer| self.state.is_disabled(signer)) {
                self.state.edit_pending(serial).certificate = None;
            } else {
                self.mark_approved(serial);
            }
        }
    }

    pub fn mark_approved(&mut self, serial: Serial) {
        let time_ms = self.state.time_ms;
        let block = self.state.edit_pending(serial);
        if !block.approved {
            (block.approved, block.approved_ms) = (true, Some(time_ms));
            self.events.push(about!(block, Approved));
        }
    }
}
