//! How a liar attacks quick proofs (R24).

use crate::outbound::Outbound;
use lattice_net::{Lane, To};
use lattice_protocol::{
    Approval, ApprovalCertificate, Beacon, BlsSignature, LooseApprovals, Serial, Tickets, Verdict,
    encode,
};
use lattice_relay::Pending;
use lattice_validator::wire::Message;

impl Outbound {
    /// Its validator still signs, so that the proof and the dispute can both come about.
    pub fn accuse_at_once(&self, serial: Serial) {
        let liar = &self.liar_state;
        let (state, consensus) = (liar.state.lock().clone(), liar.consensus.lock().upgrade());
        let Some((state, consensus)) = state.zip(consensus) else { return };
        // One ally for each block, so that they last.
        let is_its_turn = serial % liar.allies.len() as u64 == liar.place() as u64;
        if let Some(block) =
            state.pending_at(serial).filter(|it| is_its_turn && !liar.is_allied(it))
        {
            consensus.submit(liar.vote(block, Verdict::Invalid));
        }
    }

    /// Shows everybody its own approval as if it were a certificate.
    pub fn ask_with_a_forgery(&self, tickets: &Tickets, block: &Pending) {
        // Its secret does not depend on the beacon, so the forgery can come before the truth.
        let beacon = Beacon { height: block.seat.height, signature: BlsSignature::ZERO };
        let (liar, draw) = (&self.liar_state, block.draw_by(beacon));
        let own =
            Approval::new(&liar.validator_set, &liar.keys, &block.id, tickets.assignment(&draw));
        let mut loose = LooseApprovals::new(block.id);
        loose.add(liar.me, &own);
        let Ok(approvals) =
            loose.sum(&liar.validator_set, block.serial, &[liar.me].into_iter().collect())
        else {
            return;
        };
        let certificate = ApprovalCertificate { approvals, assignments: vec![own.assignment] };
        self.links.send(To::Others, Lane::Duty, encode(&Message::AskQuickVote(certificate)).into());
    }
}
