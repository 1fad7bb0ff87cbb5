//! A validator's endorsement of the next epoch (R14).

use anyhow::Context;
use lattice_client::{Client, Code};
use lattice_files::{self as files, PUBLIC};
use lattice_protocol::{
    Change, ChangeInfo, Endorsement, PhaseInfo, Proposal, Signed, SigningKey, ValidatorIndex,
};
use std::{
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};
use tokio::time::sleep;

const PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Open,
    Adopted,
    Closed,
}

/// What is endorsed, and with how many absences.
type Wish = (Option<Proposal>, u16);

pub struct Endorser {
    pub me: ValidatorIndex,
    key: SigningKey,
    /// It exists whenever the epoch may close on this key's word, so that no revival gives it a second successor.
    note: PathBuf,
    has_asked: AtomicBool,
}

impl Endorser {
    pub fn new(me: ValidatorIndex, key: SigningKey, note: PathBuf) -> Self {
        Self { me, key, note, has_asked: false.into() }
    }

    /// Goes on, through any outage, until a third and one show the endorsement or the closing.
    pub async fn endorse(
        &self,
        client: &Client,
        proposal: Option<Proposal>,
        absences: u16,
    ) -> anyhow::Result<Phase> {
        self.has_asked.store(true, Relaxed);
        self.send_until(client, (proposal, absences), |wish| wish == (proposal, absences)).await
    }

    /// Leaves an endorsement of any other proposal alone.
    pub async fn withdraw_from(&self, client: &Client, own: Proposal) -> anyhow::Result<Phase> {
        self.send_until(client, (None, 0), |(proposal, _)| proposal != Some(own)).await
    }

    fn write_note(&self) -> anyhow::Result<()> {
        files::replace(&self.note, b"\n", PUBLIC)
            .with_context(|| format!("cannot write {}", self.note.display()))
    }

    /// An earlier command's message may still be on its way, with the next number. So this uses up
    /// that number even if all is as wanted, unless the command gives up before it has asked for anything.
    async fn send_until(
        &self,
        client: &Client,
        wanted: Wish,
        is_done: impl Fn(Wish) -> bool,
    ) -> anyhow::Result<Phase> {
        let standing = |mut info: ChangeInfo| {
            let phase = match info.phase {
                PhaseInfo::Open { .. } => Phase::Open,
                PhaseInfo::Adopted { .. } => Phase::Adopted,
                PhaseInfo::Closed { .. } => Phase::Closed,
            };
            (phase, info.endorsements.pop())
        };
        let mut first = None;
        loop {
            if let Ok((phase, last)) = client.change(Some(self.me), standing).await {
                let wish = last.as_ref().map_or((None, 0), |it| (it.proposal, it.absences));
                let number = last.map_or(0, |it| it.number).saturating_add(1);
                let has_risen = number > *first.get_or_insert(number);
                let is_settled = has_risen || !self.has_asked.load(Relaxed);
                if phase == Phase::Closed || is_settled && is_done(wish) {
                    if wish.0.is_some() {
                        self.write_note()?;
                    } else if phase == Phase::Open {
                        _ = std::fs::remove_file(&self.note);
                    }
                    return Ok(phase);
                }
                let (proposal, absences) = if is_done(wish) { wish } else { wanted };
                if proposal.is_some() {
                    self.write_note()?;
                }
                let body = Endorsement { validator: self.me, number, proposal, absences };
                let signed = Signed::new(client.validator_set(), &self.key, body);
                // It may be stale because its last sending has just taken effect.
                if let Err(no) = client.send_change(&Change::Endorsement(signed)).await
                    && no.code() != Some(Code::Stale)
                    && no.is_lasting()
                {
                    eprintln!("some validators refuse the endorsement: {no}");
                }
            }
            sleep(PAUSE).await;
        }
    }
}
