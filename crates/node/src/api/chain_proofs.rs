//! Makes chains' proofs. Every chain's gateway polls for its own, so one must not cost a pass over all.

use super::{problems, reads::registered};
use lattice_consensus::Finalized;
use lattice_http::Problem;
use lattice_protocol::{ChainName, ChainProof, ReaderWitness};
use lattice_relay::{State, Witnesses};
use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc};

/// Requests that have waited for one relay block are still being answered when the next comes.
const KEPT_STATES: usize = 3;

#[derive(Default)]
pub struct ChainProofs(Mutex<VecDeque<Arc<Witnesses>>>);

impl ChainProofs {
    pub fn of(
        &self,
        height: &Finalized,
        name: &ChainName,
        reader_witness: Option<ReaderWitness>,
    ) -> Result<ChainProof, Problem> {
        Ok(ChainProof {
            chain: registered(&height.state, name)?.info(),
            state_witness: self
                .witnesses(&height.state)
                .of(name)
                .ok_or_else(problems::not_synced)?,
            reader_witness,
            finality_certificate: height.finality_certificate.clone(),
        })
    }

    fn witnesses(&self, state: &Arc<State>) -> Arc<Witnesses> {
        let mut kept = self.0.lock();
        kept.iter().find(|it| it.are_of(state)).cloned().unwrap_or_else(|| {
            kept.truncate(KEPT_STATES - 1);
            kept.push_front(Witnesses::new(state.clone()).into());
            kept[0].clone()
        })
    }
}

/// Bug 4045.
#[cfg(test)]
#[test]
fn the_proofs_of_all_chains_at_one_height_take_one_pass_over_them() {
    use lattice_protocol::probe::Chore;
    use lattice_relay::testing::{Net, chain};
    let (mut net, proofs) = (Net::new(4, 200), ChainProofs::default());
    let heights = [0, 1].map(|index| {
        net.include(&chain(index));
        let finality_certificate = net.seal_state(net.state.root(), net.state.height());
        Finalized {
            header: finality_certificate.headers[0].clone(),
            state: net.state.clone().into(),
            events: Vec::new(),
            ruled: Vec::new(),
            finality_certificate,
        }
    });
    Chore::take_counts();
    for name in (0..200).map(chain) {
        for height in &heights {
            let proof = proofs.of(height, &name, None).unwrap();
            proof.verify(&net.validator_set).unwrap();
            assert_eq!(proof.chain, height.state.chain(&name).unwrap().info());
        }
    }
    assert_eq!(Chore::take_counts()[0], (Chore::Visit, 2 * 200));
}
