//! A second reading of the relay chain's tickets and approvals, by R5 and R6 as written. The
//! simulator's checker and a drill's audit judge by it. It shares no code with `lattice-relay`.

use crate::Seating;
use lattice_protocol::{
    ApprovalCertificate, Approvals, Assignment, Beacon, COMMITMENT_DRAWS, Draw, Entry, Level,
    RelayHeader, TicketSecret, ValidatorIndex, ValidatorSet,
};
use std::collections::BTreeMap;

struct Commitment {
    /// The height that holds it.
    height: u64,
    end: TicketSecret,
    /// Every secret that the relay chain has shown, by draw.
    shown: BTreeMap<u64, TicketSecret>,
}

#[derive(Default)]
pub struct Draws {
    pub seating: Seating,
    commitments: BTreeMap<(ValidatorIndex, u64), Commitment>,
    beacons: BTreeMap<u64, Beacon>,
}

impl Draws {
    /// Takes every entry, in order. One that is not genuine counts for nothing.
    pub fn read(&mut self, validator_set: &ValidatorSet, relay: &RelayHeader, entry: &Entry) {
        let height = relay.height;
        self.seating.read(relay, entry);
        match entry {
            Entry::Commitment(signed) if signed.check(validator_set).is_ok() => {
                let new = Commitment { height, end: signed.body.end, shown: BTreeMap::new() };
                self.commitments.entry((signed.body.validator, signed.body.number)).or_insert(new);
            }
            // R5: only a later relay block can hold a height's beacon.
            Entry::Beacon(beacon)
                if beacon.height < height && beacon.check(validator_set).is_ok() =>
            {
                self.beacons.insert(beacon.height, *beacon);
            }
            _ => {}
        }
    }

    pub fn has_committed(&self, validator: ValidatorIndex) -> bool {
        self.commitments.contains_key(&(validator, 0))
    }

    /// The signers of a sum, if it holds by itself.
    pub fn approvers(&self, validator_set: &ValidatorSet, all: &Approvals) -> Vec<ValidatorIndex> {
        let block = self.seating.of(all.serial);
        let holds = block.is_some_and(|(block, _)| all.check(validator_set, &block).is_ok());
        all.signers.iter().filter(|_| holds).collect()
    }

    /// The tranche of each approver who had a ticket, and whose secret the relay chain has shown.
    pub fn tranches(
        &mut self,
        validator_set: &ValidatorSet,
        ApprovalCertificate { approvals, assignments }: &ApprovalCertificate,
    ) -> Vec<(ValidatorIndex, Level)> {
        let approvers = self.approvers(validator_set, approvals);
        let Some((block, seat)) = self.seating.of(approvals.serial) else { return Vec::new() };
        let Some(&beacon) = self.beacons.get(&seat.height) else { return Vec::new() };
        let (height, draw) = (seat.height, seat.draw);
        let (number, first) = (draw / COMMITMENT_DRAWS, draw - draw % COMMITMENT_DRAWS);
        let ticket = |validator| {
            let commitment = self.commitments.get_mut(&(validator, number));
            let commitment = commitment.filter(|commitment| commitment.height <= height)?;
            if let Some(one) = assignments.iter().find(|one| one.validator == validator)
                && one.secret.before(validator_set, validator, first..draw + 1) == commitment.end
            {
                commitment.shown.insert(draw, one.secret);
            }
            let (&later, secret) = commitment.shown.range(draw..).next()?;
            let secret = secret.before(validator_set, validator, draw + 1..later + 1);
            let draw = Draw { block, seat, beacon };
            Some((validator, Assignment { validator, secret }.tranche(validator_set, &draw)))
        };
        approvers.into_iter().filter_map(ticket).collect()
    }
}
