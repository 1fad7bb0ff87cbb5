use super::*;
use lattice_protocol::{
    AvailabilityVote, AvailabilityVotes, BlockId, Digest, PublicKey, Saving,
    probe::{self, Probe, Work},
};
use lattice_relay::testing::Net;
use std::{any::Any, cell::Cell, rc::Rc};

#[derive(Default)]
struct Checks(Cell<usize>);

impl Probe for Checks {
    fn spend(&self, work: Work) {
        self.0.update(|count| count + usize::from(matches!(work, Work::BlsVerify { .. })));
    }

    fn recall(&self, _: &Digest) -> Option<Rc<dyn Any>> {
        None
    }

    fn keep(&self, _: Digest, _: Rc<dyn Any>) {}
}

/// Queues the votes for so many blocks, and then works on each in turn. Gives the forgers that each
/// names, and how many checks that took.
fn certify(blocks: u8, forged: Option<u8>) -> (Vec<Vec<u16>>, usize) {
    let (net, sums) = (Net::new(7, 0), Arc::<Sums>::default());
    let set = &net.validator_set;
    let saving = |block| Saving { block: BlockId([block; 32]), producer: PublicKey::ZERO };
    let work = Vec::from_iter((0..blocks).map(|block| {
        let mut votes = AvailabilityVotes::new(saving(block), 0);
        for signer in net.everyone().filter(|&one| one != u16::from(block)) {
            let signed = if (forged, signer) == (Some(block), 6) { 99 } else { block };
            let vote =
                AvailabilityVote::new(set, &net.keys[usize::from(signer)], saving(signed), 0);
            votes.add(signer, &AvailabilityVote { saving: saving(block), ..vote });
        }
        sums.clone().queue(votes, AvailabilityVotes::claim, AvailabilityVotes::certify)
    }));
    let checks = Rc::<Checks>::default();
    probe::install(Some(checks.clone()));
    let forgers = work.into_iter().map(|it| it(set).err().unwrap_or_default().bad).collect();
    probe::install(None);
    assert!(sums.waiting.lock().1.is_empty());
    (forgers, checks.0.get())
}

#[test]
fn sums_that_wait_together_share_one_check() {
    assert_eq!(certify(1, None), (vec![vec![]], 1));
    assert_eq!(certify(5, None), (vec![vec![]; 5], 1));
}

#[test]
fn a_forgery_spoils_only_its_own_sum_and_costs_one_check_more() {
    let (alone, search) = certify(1, Some(0));
    assert_eq!(alone, [[6]]);
    let named = vec![vec![6], vec![], vec![], vec![], vec![]];
    assert_eq!(certify(5, Some(0)), (named, 1 + search + 4));
}
