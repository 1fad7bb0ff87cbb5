//! Fetching the mail of final blocks that another producer has made, or that the disk has lost.

use super::{
    keep::{PAUSE, PEERS_AT_ONCE},
    store::Origin,
};
use crate::Gateway;
use futures::{StreamExt, stream};
use lattice_http::{Code, Problem};
use lattice_protocol::window;
use std::{collections::BTreeSet, convert::Infallible, time::Duration};
use tokio::time::sleep;

impl Gateway {
    /// Returns whether the block has mail. If it has none, no earlier one has.
    async fn fetch_and_keep(&self, number: u64) -> Result<bool, Problem> {
        if self.office.held.borrow().has_seen(number) {
            return Ok(true);
        }
        let proof = self.due_proof(number).await?;
        let Some(mail) = &proof.header.mail else { return Ok(false) };
        if mail.to.is_empty() && number <= self.office.held.borrow().number {
            self.office.change(|held| held.seen.insert(number));
        } else {
            self.keep_mail(&proof, &self.questions.client.bundle(proof.ruling.block).await?).await;
        }
        Ok(true)
    }

    pub(super) async fn keep_tip(&self, tip: u64) -> Result<(), Problem> {
        if tip <= self.office.held.borrow().number {
            return Ok(());
        }
        match self.fetch_and_keep(tip).await {
            Err(Problem { code: Code::Expired | Code::NoRecord, .. }) => {
                let header = self.due_proof(tip).await?.header;
                let mailbox = self.questions.client.mailbox(&header).await?;
                self.keep_block(tip, Vec::new(), mailbox).await;
                Ok(())
            }
            kept => kept.map(drop),
        }
    }

    /// The final tip's number, once it is above `number`.
    async fn tip_above(&self, number: u64) -> u64 {
        self.until(Duration::MAX, |ledger| ledger.final_number() > number).await;
        let tip = self.ledger.borrow().final_number();
        // The gateway's own deliveries keep their blocks meanwhile.
        sleep(PAUSE).await;
        tip
    }

    /// The mailbox must not wait until a long gap is filled.
    pub(super) async fn keep_tips(&self) -> Infallible {
        let mut seen = 0;
        loop {
            let tip = self.tip_above(seen).await;
            if !self.keep_tip(tip).await.is_err_and(|problem| problem.code.is_passing()) {
                seen = tip;
            }
        }
    }

    pub(super) async fn fill_gaps(&self) -> Infallible {
        drop(self.office.held.subscribe().wait_for(|held| held.number > 0).await);
        loop {
            let whole = self.office.held.borrow().whole;
            let tip = self.tip_above(whole).await;
            if self.keep_all(whole + 1, tip).await {
                // If this fails, the next start only looks at more blocks.
                _ = self.in_store(move |store, disk| store.keep_whole(disk, tip)).await;
                self.office.change(|held| {
                    held.whole = tip;
                    held.seen.retain(|number| *number > tip);
                });
            }
        }
    }

    /// Nobody may read a letter before its bundle has expired, and then it is too late to find damage.
    pub(super) async fn mend_sent(&self) -> Infallible {
        let retention = Duration::from_millis(self.client.validator_set().params().retention_ms);
        loop {
            sleep(PAUSE.max(retention / 8)).await;
            let all: BTreeSet<Origin> =
                self.office.held.borrow().sent.values().flatten().map(|it| *it.0).collect();
            for origin in all {
                let Origin::Final(number) = origin else { continue };
                let is_sound = self.in_store(move |store, _| Ok(store.is_sound(origin))).await;
                if matches!(is_sound, Ok(false))
                    && let Err(error) = self.fetch_again(number).await
                {
                    tracing::warn!(number, %error, "a block's letters cannot be fetched again");
                }
            }
        }
    }

    async fn fetch_again(&self, number: u64) -> Result<(), Problem> {
        let proof = self.due_proof(number).await?;
        self.keep_mail(&proof, &self.questions.client.bundle(proof.ruling.block).await?).await;
        Ok(())
    }

    /// Returns whether each of these blocks is now kept, or gone from the network.
    async fn keep_all(&self, first: u64, last: u64) -> bool {
        let numbers = stream::iter((first..=last).rev());
        let mut all = numbers.map(|number| self.fetch_and_keep(number)).buffered(PEERS_AT_ONCE);
        let (mut is_whole, mut gone_in_a_row) = (true, 0);
        // Only blocks that were on their way together can expire out of order.
        while gone_in_a_row <= window(1) {
            match all.next().await {
                None | Some(Ok(false)) => break,
                Some(Ok(true)) => gone_in_a_row = 0,
                Some(Err(Problem { code: Code::Expired | Code::NoRecord, .. })) => {
                    gone_in_a_row += 1
                }
                Some(Err(_)) => is_whole = false,
            }
        }
        is_whole
    }
}

impl super::Held {
    pub(super) fn has_seen(&self, block: u64) -> bool {
        let is_filed = || self.sent.values().any(|all| all.contains_key(&Origin::Final(block)));
        block <= self.number && (self.seen.contains(&block) || is_filed())
    }
}
