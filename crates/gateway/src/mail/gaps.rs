//! Fetching the mail of final blocks that another producer has made, or that the disk has lost.

use super::{
    keep::{PAUSE, PEERS_AT_ONCE},
    store::Origin,
};
use crate::{Gateway, archive::or_network};
use futures::{StreamExt, TryFutureExt, stream};
use lattice_http::{Code, Problem};
use lattice_mail::Mailbox;
use lattice_protocol::{ChainName, Proof, window};
use rangemap::RangeSet;
use std::{collections::BTreeSet, convert::Infallible, time::Duration};
use tokio::time::sleep;

impl Gateway {
    /// Returns whether the block has mail. If it has none, no earlier one has.
    async fn fetch_and_keep(&self, number: u64) -> Result<bool, Problem> {
        if self.office.held.borrow().has_seen(number) {
            return Ok(true);
        }
        let proof = self.own_proof(number).await?;
        let Some(mail) = &proof.header.mail else { return Ok(false) };
        if mail.to.is_empty() && number <= self.office.held.borrow().number {
            self.office.change(|held| held.seen.insert(number));
        } else {
            self.fetch_mail(&proof).await?;
        }
        Ok(true)
    }

    /// The same also for an archived block without a proof, whose parent's mailbox it then gives.
    async fn keep_any(&self, number: u64) -> Result<(bool, Option<Mailbox>), Problem> {
        let gone = match self.fetch_and_keep(number).await {
            Err(gone @ Problem { code: Code::Expired | Code::NoRecord, .. }) => gone,
            has_mail => return Ok((has_mail?, None)),
        };
        let header = self.kept_header_at(&self.chain, number).await?.ok_or(gone)?;
        match &header.mail {
            Some(mail) if !mail.to.is_empty() => {
                Ok((true, Some(self.keep_implied(&header).await?)))
            }
            mail => Ok((mail.is_some(), None)),
        }
    }

    pub(super) async fn keep_tip(&self, tip: u64) -> Result<(), Problem> {
        if tip <= self.office.held.borrow().number {
            return Ok(());
        }
        match self.fetch_and_keep(tip).await {
            Err(Problem { code: Code::Expired | Code::NoRecord, .. }) => {
                let header = self.due_proof(tip).await?.header;
                let mailbox = self.mailbox_of(header.tip()).await?;
                self.keep_block(tip, Vec::new(), mailbox).await;
                Ok(())
            }
            kept => kept.map(drop),
        }
    }

    /// The final tip's number, once it is above `number`.
    async fn tip_above(&self, number: u64) -> u64 {
        self.until(Duration::MAX, |state| state.core.final_number() > number).await;
        let tip = self.final_number();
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

    /// The mailbox counts every message up to its block, so it shows which of them the disk lacks.
    pub(super) async fn fill_gaps(&self) -> Infallible {
        drop(self.office.held.subscribe().wait_for(|held| held.number > 0).await);
        let number = self.office.held.borrow().number;
        self.office.change(|held| (held.whole, held.is_past_whole) = (number, false));
        tokio::join!(self.keep_later(number), self.keep_past(number)).0
    }

    /// It begins again whenever a file is lost.
    async fn keep_past(&self, start: u64) -> Infallible {
        let mut held = self.office.held.subscribe();
        loop {
            let losses = held.borrow().losses;
            tokio::select! {
                never = self.look_back(start, losses) => match never {},
                () = async { drop(held.wait_for(|it| it.losses != losses).await) } => {}
            }
        }
    }

    /// An archive may bring more with each try at its import, and until it has decided on all blocks up to `start`.
    async fn look_back(&self, start: u64, losses: u64) -> Infallible {
        let archive = self.archive.as_ref();
        let mut imports = archive.map(|it| it.is_imported.subscribe());
        let is_filled = || archive.is_none_or(|it| it.lacks(start)[0] == 0);
        loop {
            let is_imported = imports.as_mut().is_none_or(|it| *it.borrow_and_update());
            let (was_filled, last, mailbox) = {
                let (was_filled, held) = (is_filled(), self.office.held.borrow());
                (was_filled, held.number, held.mailbox.clone())
            };
            self.keep_lacking(last, &mailbox).await;
            self.office.change(|held| {
                held.is_past_whole =
                    is_imported && was_filled && held.losses == losses && !held.awaits_a_backup
            });
            let Some(imports) = &mut imports else { return std::future::pending().await };
            let filling = async {
                while !is_filled() {
                    sleep(PAUSE / 4).await;
                }
            };
            tokio::select! {
                _ = imports.changed() => {}
                () = filling, if !was_filled => {}
            }
        }
    }

    async fn keep_later(&self, mut whole: u64) -> Infallible {
        loop {
            let tip = self.tip_above(whole).await;
            if self.keep_all(whole + 1, tip, |_, _| false).await {
                self.office.change(|held| {
                    held.seen.retain(|number| *number > tip);
                    held.whole = tip;
                });
                whole = tip;
            }
        }
    }

    /// Goes back from the block of `mailbox`, as far as the first message that is neither kept nor taken.
    async fn keep_lacking(&self, last: u64, mailbox: &Mailbox) {
        let all = Vec::from_iter(mailbox.rows.keys().map(|to| self.first_lacking(mailbox, to)));
        let all: Vec<_> = stream::iter(all).buffer_unordered(PEERS_AT_ONCE).collect().await;
        let (lacking, mut pause) = (Vec::from_iter(all.into_iter().flatten()), PAUSE);
        while !lacking.is_empty() {
            let mut left = lacking.clone();
            let is_enough = move |block, before: Option<Mailbox>| {
                let held = self.office.held.borrow();
                left.retain(|(to, first)| {
                    let numbers = held.sent.get(to).and_then(|all| all.get(&Origin::Final(block)));
                    let start =
                        numbers.map(|it| it.start).or(before.as_ref().map(|it| it.sent(to)));
                    start.is_none_or(|start| start > *first)
                });
                left.is_empty()
            };
            if self.keep_all(1, last, is_enough).await {
                return;
            }
            sleep(pause).await;
            pause = (2 * pause).min(self.round_time());
        }
    }

    async fn first_lacking(&self, mailbox: &Mailbox, to: &ChainName) -> Option<(ChainName, u64)> {
        let mut kept = RangeSet::new();
        if let Some(files) = self.office.held.borrow().sent.get(to) {
            kept.extend(files.values().filter(|numbers| !numbers.is_empty()).cloned());
        }
        let lacks = |least| kept.get(&least).map_or(least, |numbers| numbers.end);
        let sent = mailbox.sent(to);
        let taken = if lacks(0) < sent { self.received_by(to).await.unwrap_or(0) } else { 0 };
        (lacks(taken) < sent).then(|| (to.clone(), lacks(taken)))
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
        self.fetch_mail(&self.own_proof(number).await?).await
    }

    async fn own_proof(&self, number: u64) -> Result<Proof, Problem> {
        or_network(self.kept_proof_at(&self.chain, number).await, self.due_proof(number)).await
    }

    async fn fetch_mail(&self, proof: &Proof) -> Result<(), Problem> {
        let id = proof.ruling.block;
        let fetch = async { Ok(self.questions.client.bundle(id).await?) };
        self.keep_mail(proof, &or_network(self.kept_bundle(id).await, fetch).await?).await;
        Ok(())
    }

    /// Returns whether each block is now kept or gone for good, from `last` down to one that `is_enough`.
    async fn keep_all(
        &self,
        first: u64,
        last: u64,
        mut is_enough: impl FnMut(u64, Option<Mailbox>) -> bool,
    ) -> bool {
        let keep = |number| self.keep_any(number).map_ok(move |kept| (number, kept));
        let down_from =
            |last: u64| stream::iter((first..=last).rev()).map(keep).buffered(PEERS_AT_ONCE);
        let (mut all, mut reached) = (down_from(last), last + 1);
        let (mut is_whole, mut gone_in_a_row) = (true, 0);
        loop {
            // Only blocks that were on their way together can expire out of order. An archive may have any gap.
            if gone_in_a_row > window(1) {
                let Some(next) = self.archive.as_ref().and_then(|it| it.last_below(reached)) else {
                    break;
                };
                (all, reached, gone_in_a_row) = (down_from(next), next + 1, 0);
            }
            reached -= 1;
            match all.next().await {
                Some(Ok((number, (true, before)))) if !is_enough(number, before.clone()) => {
                    gone_in_a_row = 0
                }
                None | Some(Ok(_)) => break,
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
    /// The file of `origin` no longer has its letter for `to`, so that is sought as after a start.
    pub(super) fn lose(&mut self, origin: Origin, to: &ChainName) {
        for (receiver, files) in &mut self.sent {
            // An envelope's file is filled for one receiver at a time.
            if (receiver == to || matches!(origin, Origin::Final(_)))
                && let Some(numbers) = files.remove(&origin)
            {
                self.lost.entry(receiver.clone()).or_default().insert(origin, numbers);
                (self.losses, self.is_past_whole) = (self.losses + 1, false);
            }
        }
        self.seen.retain(|number| Origin::Final(*number) != origin);
    }

    pub(super) fn has_seen(&self, block: u64) -> bool {
        let is_filed = || self.sent.values().any(|all| all.contains_key(&Origin::Final(block)));
        block <= self.number && (self.seen.contains(&block) || is_filed())
    }
}
