//! The proof of one payment, which anybody can check offline against the network's genesis.
//!
//! The head commits to balances, and not to transfers. So a receipt holds the block's whole bundle,
//! which the header in the finality proof commits to.

use std::fs::File;
use std::io::ErrorKind;
use std::path::Path;

use lattice_erasure::Code;
use lattice_protocol::{ChainName, Proof, ProofError, ValidatorSet};
use serde::{Deserialize, Serialize};

use crate::files::{self, Existing};
use crate::rules::{Bundle, Transfer};
use crate::{Error, Ledger};

/// It states nothing but what [`Receipt::verify`] checks.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    /// Which of the block's transfers, from zero.
    pub transfer: usize,
    /// The block's bundle.
    #[serde(with = "hex")]
    pub bundle: Vec<u8>,
    /// The block's finality proof.
    pub proof: Proof,
}

/// A transfer that has taken effect. No other has the same currency, payer and nonce.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    /// Tells the chain from every other with the same rules.
    pub currency: [u8; 32],
    /// Who paid whom, and how much.
    pub transfer: Transfer,
}

impl Payment {
    /// Records in `folder` that it is honoured, so that no receipt of it passes again. Of any number of
    /// processes only one gets to `tell` of it, and only once its record is on disk. The record is empty once that is done.
    ///
    /// # Errors
    /// If it was accepted before. Or if it cannot be recorded or told of, and it is then not used up.
    pub fn accept(
        &self,
        chain: &ChainName,
        folder: &Path,
        tell: impl FnOnce() -> std::io::Result<()>,
    ) -> Result<(), Error> {
        let [currency, from] = [&self.currency, &self.transfer.from].map(hex::encode);
        let path = folder.join(format!("{chain}.{currency}.{from}.{}", self.transfer.nonce));
        // Nobody judges a record whose fate is still open. Without locks that only gives `CutShort` needlessly.
        let _turn = File::open(folder).inspect(|it| _ = it.lock());
        // A write can fail before or after its file has the name, and another's record must stay.
        let mark = hex::encode(rand::random::<[u8; 16]>());
        let told = match files::write(&path, mark.as_bytes(), Existing::Keep) {
            Err(Error::File { path, cause })
                if cause.kind() == ErrorKind::AlreadyExists && path.is_file() =>
            {
                let is_told = path.metadata().is_ok_and(|it| it.len() == 0);
                return Err(if is_told { Error::Accepted(path) } else { Error::CutShort(path) });
            }
            recorded => recorded.and_then(|()| tell().map_err(Error::Output)),
        };
        if told.is_err() && std::fs::read(&path).is_ok_and(|it| it == mark.as_bytes()) {
            std::fs::remove_file(&path).map_err(|cause| Error::Spent { path, cause })?;
            _ = lattice_files::sync(folder);
        } else if told.is_ok() {
            _ = File::create(&path).and_then(|emptied| emptied.sync_all());
        }
        told
    }
}

/// Why a receipt proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum BadReceipt {
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error("the receipt is from the chain {0}")]
    OtherChain(ChainName),
    #[error("the bundle is not the final block's")]
    OtherBundle,
    #[error("the block is not one of payments")]
    NotPayments,
    #[error("the block has no such transfer: it has {0}, and the first is number 0")]
    NoTransfer(usize),
}

impl Receipt {
    /// The payment that it proves. Any team can found a chain with these rules and any balances, so
    /// the caller names the chain whose money it takes. A payee must then [accept](Payment::accept) it.
    ///
    /// # Errors
    /// Says why it proves none.
    pub fn verify(&self, network: &ValidatorSet, chain: &ChainName) -> Result<Payment, BadReceipt> {
        let header = &self.proof.header;
        self.proof.verify(network)?;
        if header.chain != *chain {
            return Err(BadReceipt::OtherChain(header.chain.clone()));
        }
        let sizes = network.in_epoch_of(&self.proof, |it| Ok::<_, ProofError>(it.thresholds()))?;
        let root = || Code::new(sizes.size(), sizes.data_chunks()).root(&self.bundle);
        if self.bundle.len() != header.bundle_bytes as usize || root() != header.chunk_root.0 {
            return Err(BadReceipt::OtherBundle);
        }
        self.claim()
    }

    /// The payment that it proves if it verifies. The bundle is run, so it holds under whatever rules
    /// the chain's owner had set.
    ///
    /// # Errors
    /// If the bundle has no such transfer, or does not lead to the block's head.
    pub fn claim(&self) -> Result<Payment, BadReceipt> {
        let header = &self.proof.header;
        let mut body = self.bundle.clone().into();
        if header.mail.is_some() {
            body = lattice_mail::Opened::new(&body).map_err(|_| BadReceipt::NotPayments)?.body;
        }
        let heads = Ledger::head_before(&body).zip(Ledger::head_after(&body));
        let bundle = Bundle::read(&body).ok().map(|(bundle, _)| bundle);
        let bundle = bundle.filter(|_| heads == Some((header.parent_head.0, header.head.0)));
        let Bundle { witness, transfers } = bundle.ok_or(BadReceipt::NotPayments)?;
        let transfer =
            transfers.get(self.transfer).ok_or(BadReceipt::NoTransfer(transfers.len()))?;
        Ok(Payment { currency: witness.currency, transfer: transfer.clone() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wallet::{self, SigningKey};
    use lattice_protocol::{Digest, Entry, Head, Header};
    use lattice_relay::testing::{Net, chain};

    /// The second of two transfers, in a final block that leaves `head`, or else the true one.
    fn receipt(net: &mut Net, head: Option<Head>) -> (Receipt, Transfer) {
        let keys = [1, 2].map(|seed| SigningKey::from_bytes(&[seed; 32]));
        let ledger = Ledger::found([7; 32], &keys.each_ref().map(|it| (wallet::address(it), 50)));
        let ledger = ledger.unwrap();
        let transfers = keys.map(|key| ledger.sign(&key, [9; 32], 20));
        let bundle = ledger.bundle(transfers.to_vec());
        let header = Header {
            head: head.unwrap_or(Head(ledger.after(&bundle).unwrap().head())),
            bundle_bytes: bundle.len() as u32,
            chunk_root: Digest(Code::new(4, 2).root(&bundle)),
            ..net.header(&chain(0), 0)
        };
        let first = Header { head: Head(ledger.head()), ..net.header(&chain(0), 1) };
        let header = Header { number: 2, parent: first.id(), parent_head: first.head, ..header };
        let header = header.lined(first.line, &bundle);
        let [_, proof] = [(0, first), (1, header)].map(|(serial, header)| {
            net.step(&[Entry::Candidate(Box::new(net.candidate(header)))]);
            let ruled = net.approve(serial);
            net.proof(&ruled, 0)
        });
        (Receipt { transfer: 1, bundle, proof }, transfers[1].clone())
    }

    #[test]
    fn a_receipt_proves_its_payment_and_no_changed_one_proves_any() {
        let mut net = Net::new(4, 1);
        let (good, transfer) = receipt(&mut net, None);
        let verify = |it: &Receipt| it.verify(&net.validator_set, &chain(0));
        assert_eq!(verify(&good), Ok(Payment { currency: [7; 32], transfer }));
        let on_another = good.verify(&net.validator_set, &chain(1));
        assert_eq!(on_another, Err(BadReceipt::OtherChain(chain(0))));
        let elsewhere = good.verify(&Net::new(5, 1).validator_set, &chain(0));
        assert_eq!(elsewhere, Err(ProofError::OtherGenesis.into()));
        assert_eq!(
            verify(&Receipt { transfer: 2, ..good.clone() }),
            Err(BadReceipt::NoTransfer(2))
        );
        let flipped = (0..good.bundle.len()).map(|at| {
            let mut bundle = good.bundle.clone();
            bundle[at] ^= 1;
            bundle
        });
        for bundle in flipped.chain([Vec::new(), [&good.bundle[..], &[0]].concat()]) {
            assert_eq!(verify(&Receipt { bundle, ..good.clone() }), Err(BadReceipt::OtherBundle));
        }
    }

    /// Bug 4226.
    #[test]
    fn a_payment_that_has_not_passed_is_not_used_up() {
        use lattice_files::testing::{Fault, cut_power, follow, set_fault};
        let (folder, (receipt, _)) =
            (tempfile::tempdir().unwrap(), receipt(&mut Net::new(4, 1), None));
        let (folder, payment) = (folder.path(), receipt.claim().unwrap());
        follow(folder);
        set_fault(folder, Some(Fault::Full));
        let unsynced = payment.accept(&chain(0), folder, || panic!("it is not on disk"));
        assert!(matches!(unsynced, Err(Error::File { .. })), "{unsynced:?}");
        set_fault(folder, None);
        let untold = payment.accept(&chain(0), folder, || Err(ErrorKind::StorageFull.into()));
        assert!(matches!(untold, Err(Error::Output(_))), "{untold:?}");
        cut_power(folder);
        payment.accept(&chain(0), folder, || Ok(())).unwrap();
        for fault in [Some(Fault::Full), None] {
            set_fault(folder, fault);
            let again = payment.accept(&chain(0), folder, || panic!("it has passed twice"));
            assert!(matches!(again, Err(Error::Accepted(_))), "{again:?}");
        }
    }

    /// The rest of bug 4226. A panic stands in for a kill.
    #[test]
    fn a_payment_is_called_accepted_only_if_it_was_told_of() {
        let (folder, (receipt, _)) =
            (tempfile::tempdir().unwrap(), receipt(&mut Net::new(4, 1), None));
        let (folder, payment) = (folder.path(), receipt.claim().unwrap());
        let killed = || payment.accept(&chain(0), folder, || panic!("killed"));
        assert!(std::panic::catch_unwind(killed).is_err());
        let Err(Error::CutShort(record)) = killed() else { panic!("it is called accepted") };
        std::fs::remove_file(record).unwrap();

        let fails_with_the_others_waiting = || {
            assert!(File::open(folder).unwrap().try_lock().is_err());
            Err(ErrorKind::BrokenPipe.into())
        };
        assert!(payment.accept(&chain(0), folder, fails_with_the_others_waiting).is_err());
        payment.accept(&chain(0), folder, || Ok(())).unwrap();
        assert!(matches!(killed(), Err(Error::Accepted(_))));
    }

    #[test]
    fn a_transfer_that_other_rules_passed_over_is_no_payment() {
        let mut net = Net::new(4, 1);
        let (receipt, _) = receipt(&mut net, Some(Head([3; 32])));
        assert_eq!(receipt.verify(&net.validator_set, &chain(0)), Err(BadReceipt::NotPayments));
    }
}
