//! A second reading of the relay chain's tickets and approvals, by R5 and R6 as written. The
//! simulator's checker and a drill's audit judge by it. It shares no code with `lattice-relay`.

use lattice_protocol::{
    ApprovalCertificate, Approvals, Assignment, Beacon, BlockId, COMMITMENT_DRAWS, Candidate, Draw,
    Entry, Level, Seat, TicketSecret, ValidatorIndex, ValidatorSet,
};
use std::collections::BTreeMap;

struct Block {
    id: BlockId,
    height: u64,
    draw: u64,
    stratum: u8,
    place: u16,
}

struct Commitment {
    /// The height that holds it.
    height: u64,
    end: TicketSecret,
    /// Every secret that the relay chain has shown, by draw.
    shown: BTreeMap<u64, TicketSecret>,
}

#[derive(Default)]
pub struct Draws {
    /// By serial.
    blocks: Vec<Block>,
    /// By draw and stratum.
    sizes: BTreeMap<(u64, u8), u16>,
    commitments: BTreeMap<(ValidatorIndex, u64), Commitment>,
    beacons: BTreeMap<u64, Beacon>,
}

impl Draws {
    /// Takes every entry, in order. One that is not genuine counts for nothing.
    pub fn read(&mut self, validator_set: &ValidatorSet, height: u64, entry: &Entry) {
        match entry {
            Entry::Candidate(candidate) => self.include(height, candidate),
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

    fn include(&mut self, height: u64, Candidate { header, backings, .. }: &Candidate) {
        let draw = self.blocks.last().map_or(0, |last| last.draw + u64::from(last.height < height));
        let reaches = |stratum: &u8| {
            let times = 4_u64.pow(u32::from(*stratum));
            u64::from(header.body.bundle_bytes) >= times * (128 << 10)
                || backings.iter().any(|backing| u64::from(backing.body.cost_ms) >= times * 20)
        };
        let stratum = (1..16).take_while(reaches).last().unwrap_or(0);
        let size = self.sizes.entry((draw, stratum)).or_default();
        self.blocks.push(Block { id: header.body.id(), height, draw, stratum, place: *size });
        *size += 1;
    }

    /// The signers of a sum, if it holds by itself.
    pub fn approvers(&self, validator_set: &ValidatorSet, all: &Approvals) -> Vec<ValidatorIndex> {
        let block = self.blocks.get(all.serial as usize);
        let holds = block.is_some_and(|block| all.check(validator_set, &block.id).is_ok());
        all.signers.iter().filter(|_| holds).collect()
    }

    /// The tranche of each approver who had a ticket, and whose secret the relay chain has shown.
    pub fn tranches(
        &mut self,
        validator_set: &ValidatorSet,
        ApprovalCertificate { approvals, assignments }: &ApprovalCertificate,
    ) -> Vec<(ValidatorIndex, Level)> {
        let approvers = self.approvers(validator_set, approvals);
        let block = self.blocks.get(approvals.serial as usize);
        let Some((block, &beacon)) = block.and_then(|it| Some((it, self.beacons.get(&it.height)?)))
        else {
            return Vec::new();
        };
        let Block { id, height, draw, stratum, place } = *block;
        let seat = Seat { draw, stratum, size: self.sizes[&(draw, stratum)], place };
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
            let draw = Draw { serial: approvals.serial, block: id, seat, beacon };
            Some((validator, Assignment { validator, secret }.tranche(validator_set, &draw)))
        };
        approvers.into_iter().filter_map(ticket).collect()
    }
}
