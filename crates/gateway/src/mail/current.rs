//! Making sure that the inbox and the outbox miss nothing which was final when they were asked.

use super::Senders;
use crate::{Gateway, questions::Care, quick::RULING_TIME};
use futures::future::join_all;
use lattice_http::{Code, Problem};
use lattice_protocol::ChainName;
use std::{collections::BTreeSet, time::Duration};
use tokio::time::{sleep, timeout};

/// How long the inbox waits for a sender's letters to be fetched.
const PATIENCE: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(10);

impl Gateway {
    /// Waits until the gateway has all of its own chain that is final now.
    pub(super) async fn make_current(&self) -> Result<(), Problem> {
        self.catch_up().await;
        self.confirm().await.map(drop)
    }

    /// The same, with the rulings on the blocks that have quick proofs now.
    pub(super) async fn have_all_rulings(&self) -> Result<(), Problem> {
        let tip = async { Ok(self.questions.chain(&self.chain, Care::Current).await?.finalized) };
        let ((), tip) = tokio::try_join!(self.make_current(), tip)?;
        let is_ruled = self.until(RULING_TIME, |it| it.core.final_number() >= tip.number).await;
        let why = "the chain's newest block is final, and its ruling has not come yet";
        is_ruled.then_some(()).ok_or_else(|| Code::Unavailable.because(why))
    }

    /// Waits until the senders' blocks that are final now have been read. Gives those that have not.
    pub(super) async fn unread_senders(&self) -> Result<BTreeSet<ChainName>, Problem> {
        let unread = |(from, tip): (ChainName, Option<u64>)| async move {
            match tip {
                Some(tip) if timeout(PATIENCE, self.is_read(&from, tip)).await == Ok(true) => None,
                _ => Some(from),
            }
        };
        let tips = self.senders_tips().await?;
        Ok(join_all(tips.into_iter().map(unread)).await.into_iter().flatten().collect())
    }

    /// `None` for a sender whose newest block nobody proves.
    async fn senders_tips(&self) -> Result<Vec<(ChainName, Option<u64>)>, Problem> {
        let Senders::Only(names) = &self.office.given().1 else {
            let all = self.questions.client.certain_chains().await?.into_iter();
            return Ok(all.map(|(name, it)| (name, it.map(|it| it.finalized.number))).collect());
        };
        Ok(join_all(names.clone().into_iter().map(|name| self.senders_tip(name))).await)
    }

    async fn senders_tip(&self, name: ChainName) -> (ChainName, Option<u64>) {
        match self.questions.chain(&name, Care::Current).await {
            Err(error) if error.code() == Some(Code::UnknownChain) => (name, Some(0)),
            chain => (name, chain.ok().map(|it| it.finalized.number)),
        }
    }

    /// False if it is not worth the wait: some of its letters wait already, and it has no room for more.
    async fn is_read(&self, from: &ChainName, tip: u64) -> bool {
        let is_counted = || self.office.tallies.lock().get(from).is_some_and(|it| it.reaches(tip));
        if tip == 0 || is_counted() {
            return true;
        }
        let counted = async {
            while !is_counted() && !self.office.stuffed.lock().contains(from) {
                sleep(LOOK_EVERY).await;
            }
            is_counted()
        };
        // Nobody reads a chain without a mailbox.
        let is_mute = async {
            let tip = self.questions.final_block(from, tip).await;
            tip.is_ok_and(|it| it.header.mail.is_none())
        };
        tokio::select! {
            is_read = counted => is_read,
            true = is_mute => true,
        }
    }
}
