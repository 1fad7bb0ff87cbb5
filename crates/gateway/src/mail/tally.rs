//! How many messages each sender has sent, and whether that is all.
//!
//! Only a mailbox shows the count. So if a sender's last blocks have expired unread, and validators do not
//! have its mailbox, any number may wait.

use super::keep::PAUSE;
use crate::Gateway;
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_http::Problem;
use lattice_protocol::{ChainName, Header, Proof};
use std::{collections::BTreeMap, convert::Infallible};
use tokio::time::sleep;

pub(super) type Tallies = BTreeMap<ChainName, Tally>;

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Tally {
    pub sent: u64,
    /// The sender's block up to which that is all, and its time.
    block: u64,
    time_ms: u64,
    /// Its newest tip that had expired when it was asked for.
    expired: u64,
}

impl Tally {
    /// Whether it has the count up to this block, or says that it is uncertain.
    pub fn reaches(&self, number: u64) -> bool {
        self.block.max(self.expired) >= number
    }

    pub fn is_uncertain(&self) -> bool {
        self.expired > self.block
    }
}

impl super::Office {
    /// Up to this final block, its chain has sent `sent` messages, or as many as are counted already.
    pub(super) fn count(&self, header: &Header, sent: u64) {
        let mut all = self.tallies.lock();
        let tally = all.entry(header.chain.clone()).or_default();
        tally.sent = tally.sent.max(sent);
        tally.block = tally.block.max(header.number);
        tally.time_ms = tally.time_ms.max(header.mail.as_ref().map_or(0, |mail| mail.time_ms));
    }

    fn doubt(&self, tip: &Header) {
        let mut all = self.tallies.lock();
        let tally = all.entry(tip.chain.clone()).or_default();
        if tip.number > tally.expired {
            tracing::warn!(from = %tip.chain, "a sender's last blocks have expired unread: import its letters");
            tally.expired = tip.number;
        }
    }
}

impl Gateway {
    /// For a sender whose letters are filed up to its `tip`, as far as validators have them.
    pub(super) async fn count_up_to(&self, tip: &Proof) -> Result<(), Problem> {
        let header = &tip.header;
        let tally = self.office.tallies.lock().get(&header.chain).copied().unwrap_or_default();
        let age_ms = self.relay_time(0).await?.saturating_sub(tally.time_ms);
        let has_missed_none = age_ms < self.client.validator_set().params().retention_ms / 2;
        let sent = if has_missed_none || header.number <= tally.block {
            Some(tally.sent)
        } else {
            self.questions.client.sent_by(tip, &self.chain).await?
        };
        if let Some(sent) = sent {
            self.office.count(header, sent);
            return Ok(());
        }
        match self.questions.client.mailbox(header).await.map_err(Problem::from) {
            Ok(mailbox) => self.office.count(header, mailbox.sent(&self.chain)),
            Err(problem) => {
                self.office.doubt(header);
                if problem.code.is_passing() {
                    return Err(problem);
                }
            }
        }
        Ok(())
    }

    /// Validators can get a mailbox that they once denied, as from an epoch that was switched off.
    pub(super) async fn recount(&self) -> Infallible {
        loop {
            sleep(self.round_time().min(30 * PAUSE)).await;
            let all = self.office.tallies.lock().clone();
            for (from, tally) in all.into_iter().filter(|(_, it)| it.is_uncertain()) {
                let client = self.questions.client.hasty();
                if let Ok(Proof { header, .. }) = client.final_block(&from, tally.expired).await
                    && let Some(root) = header.mailbox()
                    && let Ok(mailbox) = client.idle_mailbox(root).await
                {
                    self.office.count(&header, mailbox.sent(&self.chain));
                }
            }
        }
    }

    /// So that a restart casts no doubt on an idle sender. An old file only claims less.
    pub(super) async fn keep_tallies(&self) -> Infallible {
        let mut written = Tallies::new();
        loop {
            sleep(self.round_time().min(5 * PAUSE)).await;
            if *self.office.tallies.lock() != written {
                written = self.write_tallies().await.unwrap_or(written);
            }
        }
    }

    pub(super) async fn write_tallies(&self) -> Option<Tallies> {
        let all = self.office.tallies.lock().clone();
        self.in_store(move |store, disk| store.keep_tallies(disk, &all).map(|()| all)).await.ok()
    }
}
