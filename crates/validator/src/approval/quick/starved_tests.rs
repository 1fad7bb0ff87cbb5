//! Quick votes on a machine that is full.

use super::{jobs::QuickJob, *};
use crate::{harness::Harness, jobs::Job};
use lattice_protocol::Entry;
use lattice_relay::testing::{Net, chain};

/// Bug 4047.
#[test]
fn a_starved_validator_works_on_quick_votes_until_approvals_queue() {
    for (waited_ms, works) in [(0, true), (6000, false)] {
        let mut net = Net::new(10, 2);
        let older = net.include(&chain(0));
        net.draw(older);
        net.idle(waited_ms);
        let serial = net.include(&chain(1));
        net.draw(serial);
        let Entry::Certificate(certificate) = net.certificate(serial) else { panic!() };
        let backer = net.block(serial).backers[0];
        let (mut h, mut quick) = (Harness::of(net, 0), Quick::default());
        h.follow();
        quick.on_state(&mut h.ctx);
        let now = h.ctx.now;
        (0..2).for_each(|_| h.ctx.overload.on_late_waking(now));
        assert!(h.ctx.is_starved());
        quick.on_message(&mut h.ctx, backer, Message::AskQuickVote(certificate));
        quick.settle(&mut h.ctx, &Beacons::default(), &Checker::default());
        assert_eq!(matches!(h.jobs()[..], [Job::Quick(QuickJob::Verify(..))]), works);
    }
}
