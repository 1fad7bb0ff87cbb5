//! The draw (R5), and the claims and approvals that make a certificate (R6).

use crate::{
    Pending, Rejection, State, draft::Draft, escalation::Step, event::about, pending::Checker,
};
use lattice_protocol::{
    Approval, BadSignature, Beacon, Book, Claim, Level, Serial, ValidatorIndex, ValidatorSet,
};

impl State {
    /// The heights that included a pending block, and whose beacon is not on the relay chain.
    pub fn awaited_beacons(&self) -> Vec<u64> {
        let undrawn = self.pending().filter(|block| block.beacon.is_none());
        let mut heights: Vec<_> = undrawn.map(|block| block.height).collect();
        heights.dedup();
        heights
    }

    pub(crate) fn vet_beacon(&self, beacon: &Beacon) -> Result<(), Rejection> {
        if beacon.height > self.height() {
            return Err(Rejection::Awaits("its height"));
        }
        let awaits = |block: &Pending| block.height == beacon.height && block.beacon.is_none();
        self.pending().any(|block| awaits(block)).then_some(()).ok_or(Rejection::Obsolete)
    }

    /// The block with this serial, if it can use this validator's ticket, and the ticket's book.
    pub(crate) fn ticket_for(
        &self,
        validator: ValidatorIndex,
        serial: Serial,
    ) -> Result<(&Pending, &Book), Rejection> {
        if self.is_disabled(validator) {
            return Err(Rejection::Disabled(validator));
        }
        if serial >= self.next_serial {
            return Err(Rejection::Awaits("its block"));
        }
        let block = self.pending_at(serial).filter(|block| !block.approved);
        let block = block.ok_or(Rejection::Obsolete)?;
        let book = self.books.ticket(validator, serial).ok_or(Rejection::NoTicket(validator))?;
        Ok((block, &book.body))
    }

    /// The claim's place among the checkers, its tranche, and the book that it must open.
    pub(crate) fn vet_claim(
        &self,
        validator_set: &ValidatorSet,
        claim: &Claim,
    ) -> Result<(usize, Level, &Book), Rejection> {
        let (block, book) = self.ticket_for(claim.validator, claim.serial)?;
        let place = block.place(claim.validator).err().ok_or(Rejection::Duplicate)?;
        let beacon = block.beacon.as_ref().ok_or(Rejection::Awaits("the beacon"))?;
        let tranche = claim.tranche(validator_set, &block.id, beacon);
        if tranche > block.level.max(block.reserve) {
            return Err(Rejection::Awaits("its tranche to open"));
        }
        if tranche > block.level && !self.wants_reserves(validator_set, block) {
            return Err(Rejection::Obsolete);
        }
        Ok((place, tranche, book))
    }

    /// The checker whose approval it is, and that checker's place.
    pub(crate) fn vet_approval(&self, approval: &Approval) -> Result<(usize, &Checker), Rejection> {
        let (block, _) = self.ticket_for(approval.validator, approval.serial)?;
        let place = block.place(approval.validator).map_err(|_| Rejection::Awaits("its claim"))?;
        let checker = &block.checkers[place];
        checker.approval.map_or(Ok((place, checker)), |_| Err(Rejection::Duplicate))
    }

    /// R6: the level of the block's certificate. Approvals by the disabled do not count, even those
    /// from before.
    pub(crate) fn certificate(
        &self,
        validator_set: &ValidatorSet,
        block: &Pending,
    ) -> Option<Level> {
        let counts = |c: &&Checker| c.approval.is_some() && !self.is_disabled(c.claim.validator);
        let tranches = block.checkers.iter().filter(counts).map(|checker| checker.tranche);
        validator_set.needs().certified(tranches)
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
        for serial in self.state.serials(|block| block.height == beacon.height) {
            let block = self.state.edit_pending(serial);
            block.beacon = Some(*beacon);
            block.drawn_ms = Some(time_ms);
            block.step = Step::new(0, now);
            self.events.push(about!(block, Drawn));
        }
        Ok(())
    }

    pub fn claim(&mut self, claim: &Claim) -> Result<(), Rejection> {
        let (place, tranche, book) = self.state.vet_claim(self.validator_set, claim)?;
        if !claim.opens(self.validator_set, book) {
            return Err(BadSignature("claim").into());
        }
        let (claim, claimed_at) = (claim.clone(), self.state.now);
        let block = self.hear(claim.serial);
        let checker = Checker { claim, tranche, claimed_at, approval: None, quiet: false };
        block.checkers.insert(place, checker);
        if tranche > block.level {
            let level = tranche;
            block.level = level;
            let raised = about!(block, Raised, level);
            self.events.push(raised);
        }
        Ok(())
    }

    pub fn approve(&mut self, approval: &Approval) -> Result<(), Rejection> {
        let (place, checker) = self.state.vet_approval(approval)?;
        if approval.lock(self.validator_set) != checker.claim.lock {
            return Err(BadSignature("approval").into());
        }
        let (in_time, claimed_at) = (!checker.quiet, checker.claimed_at);
        if in_time {
            self.state.credit_answer(approval.validator);
        }
        self.state.time_answer(claimed_at);
        self.hear(approval.serial).checkers[place].approval = Some(approval.secret);
        Ok(())
    }

    fn hear(&mut self, serial: Serial) -> &mut Pending {
        let height = self.state.height();
        let block = self.state.edit_pending(serial);
        block.heard_height = height;
        block
    }

    /// Approves every block that has a certificate.
    pub fn certify(&mut self) {
        let state = &self.state;
        let certified = |block: &Pending| state.certificate(self.validator_set, block).is_some();
        for serial in state.serials(|block| block.is_being_checked() && certified(block)) {
            self.state.measure_turnout(self.validator_set, serial);
            self.state.note_the_quiet(self.validator_set, serial);
            self.mark_approved(serial);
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
