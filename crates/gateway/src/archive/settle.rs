//! Deciding on blocks whose proofs the validators no longer have.

use super::{Archive, OFFERED, ledger::Look};
use crate::folder::DiskError;
use lattice_protocol::{Header, Proof, ValidatorSet};
use std::{fs, ops::Range};

impl Archive {
    /// For blocks whose proofs have `expired`. Those that were in the gateway's queue are here, and
    /// each is final if its child is. The others are lost.
    pub(super) fn settle(
        &self,
        network: &ValidatorSet,
        expired: Range<u64>,
    ) -> Result<(), DiskError> {
        let look = self.ledger.look();
        let mut reached = match self.by_number(network, expired.end)? {
            Some(kept) => self.imply(network, kept.header, expired.start)?,
            None => expired.end,
        };
        let proven = &self.ledger.lone() | &self.ledger.doubted();
        for number in proven.into_iter().flatten().rev() {
            if (expired.start..reached).contains(&number)
                && let Some(proof) = self.proof(network, number)?
            {
                self.adopt(network, number, proof.ruling.block)?;
                if self.bundle(network, proof.ruling.block)?.is_some() {
                    self.put_final(number, true, Some(&proof))?;
                }
                reached = self.imply(network, proof.header, expired.start)?;
            }
        }
        self.give_up(expired, look)
    }

    /// An empty mount point shows nothing of what the archive has.
    pub(super) fn give_up(&self, missed: Range<u64>, look: Look) -> Result<(), DiskError> {
        self.is_in_place()?;
        for lost in self.ledger.give_up(missed, look) {
            let (first, last) = (lost.start, lost.end - 1);
            tracing::error!(first, last, "the archive lacks blocks that have expired");
        }
        Ok(())
    }

    /// Marks a final block's ancestors that are here, down to `least`. Gives the lowest that it reached.
    pub(super) fn imply(
        &self,
        network: &ValidatorSet,
        mut block: Header,
        least: u64,
    ) -> Result<u64, DiskError> {
        while block.number > least {
            self.adopt(network, block.number - 1, block.parent)?;
            let Some((parent, _)) = self.block(block.parent)? else { break };
            let (number, has_bundle) =
                (parent.number, self.bundle(network, block.parent)?.is_some());
            self.note_rules(&parent);
            if !self.take_offer(network, &parent)? {
                self.put_final(number, has_bundle, None)?;
                // One that has come meanwhile has not seen this mark.
                self.take_offer(network, &parent)?;
            }
            block = parent;
        }
        Ok(block.number)
    }

    /// Keeps the offered proof of a `block` that is known to be final. Gives whether there was one.
    pub(super) fn take_offer(
        &self,
        network: &ValidatorSet,
        block: &Header,
    ) -> Result<bool, DiskError> {
        let (number, path) = (block.number, self.final_path(block.number, OFFERED));
        let Some(json) = self.read(&path)? else { return Ok(false) };
        let offered = serde_json::from_slice::<Proof>(&json).ok();
        let proof = offered.filter(|it| it.header == *block && self.is_proof(network, number, it));
        if let Some(proof) = &proof {
            self.put_final(number, self.bundle(network, block.id())?.is_some(), Some(proof))?;
        }
        _ = fs::remove_file(path);
        Ok(proof.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::{super::ALONE, *};
    use lattice_relay::testing::{Net, chain};

    /// Bug 4461.
    #[test]
    fn the_rules_of_a_block_that_only_its_child_proves_are_sought() {
        let (net, root) = (Net::new(4, 1), tempfile::tempdir().unwrap());
        let archive = Archive::open(root.path(), &net.validator_set, &chain(0)).unwrap();
        let parent = net.header(&chain(0), 0);
        let child = Header { number: 2, parent: parent.id(), ..parent.clone() };
        archive.put_block(&parent, &[]).unwrap();
        assert_eq!(archive.imply(&net.validator_set, child, 1).unwrap(), 1);
        assert_eq!(Vec::from_iter(archive.named.lock().keys().copied()), [parent.rules]);
    }

    /// Bug 1341.
    #[test]
    fn an_import_takes_an_earlier_epochs_proof_only_of_a_block_that_its_child_names() {
        let finalize = |net: &mut Net| {
            let serial = net.include(&chain(0));
            let ruled = net.approve(serial);
            net.proof(&ruled, 0)
        };
        let mut old = Net::new(4, 1);
        let first = finalize(&mut old);
        let mut retired = old.clone();
        retired.idle(1000);
        let (genuine, forged) = (finalize(&mut old), finalize(&mut retired));
        let mut new = old.hand_over(&old.charter(0..4, &[], old.validator_set.params().clone()));
        let (tip, network) = (finalize(&mut new), &*new.validator_set);
        for (second, kept) in [(&forged, [None, None]), (&genuine, [Some(&first), Some(&genuine)])]
        {
            let root = tempfile::tempdir().unwrap();
            let open = |path| Archive::open(&root.path().join(path), network, &chain(0)).unwrap();
            let (archive, source) = (open("own"), open("import"));
            for proof in [&first, second, &tip] {
                source.put_final(proof.header.number, false, Some(proof)).unwrap();
            }
            // Bug 4742. The filler may come between an import's blocks and its proofs.
            archive.put_block(&second.header, &[]).unwrap();
            archive.put_block(&tip.header, &[]).unwrap();
            archive.put_final(3, false, Some(&tip)).unwrap();
            archive.settle(network, 1..3).unwrap();
            archive.import(&source.root, network).unwrap();
            assert_eq!(archive.proof(network, 2).unwrap().as_ref(), kept[1]);
            archive.settle(network, 1..3).unwrap();
            let proofs = [1, 2].map(|number| archive.proof(network, number).unwrap());
            assert_eq!(proofs.each_ref().map(Option::as_ref), kept);
        }
    }

    /// Bug 2820. A pipe holds the filler in a read until the import has ended.
    #[test]
    fn a_block_is_not_given_up_beside_the_import_that_proves_it() {
        let (mut net, root) = (Net::new(4, 1), tempfile::tempdir().unwrap());
        net.step(&net.commitments_due());
        let [first, second, tip] = [(); 3].map(|()| {
            let serial = net.include(&chain(0));
            let ruled = net.approve(serial);
            net.proof(&ruled, 0)
        });
        let network = &*net.validator_set;
        let open = |path| Archive::open(&root.path().join(path), network, &chain(0)).unwrap();
        let (archive, source) = (open("own"), open("import"));
        archive.put_final(3, true, Some(&tip)).unwrap();
        source.put_block(&first.header, &[]).unwrap();
        source.put_final(2, false, Some(&second)).unwrap();
        let pipe = archive.final_path(1, ALONE);
        assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        archive.ledger.note_lone(1);
        std::thread::scope(|scope| {
            scope.spawn(|| archive.settle(network, 1..3).unwrap());
            let _held = fs::File::options().write(true).open(&pipe).unwrap();
            archive.import(&source.root, network).unwrap();
            fs::remove_file(&pipe).unwrap();
        });
        let gaps = archive.ledger.open(3);
        gaps.into_iter().for_each(|gap| archive.settle(network, gap).unwrap());
        assert_eq!(archive.by_number(network, 1).unwrap().map(|it| it.header), Some(first.header));
    }
}
