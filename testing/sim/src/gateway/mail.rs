//! The edge of the core's office.

use super::{Gateway, Visit, edge::Edge};
use crate::mail::Validators;
use lattice_client::{Code, Problem};
use lattice_mail::{Letter, Pile, Senders};
use lattice_producer::{
    Key, Record,
    mail::{Answer, Ask, Fact, Office},
};
use lattice_protocol::ChainName;
use parking_lot::Mutex;
use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};
use tokio::sync::oneshot;

/// How long a poll for senders is held, in steps.
const HOLD: (u32, Duration) = (20, Duration::from_millis(200));

/// What a gateway with mail is set up with.
pub(crate) struct Mailroom {
    pub validators: Arc<Validators>,
    /// For its next start.
    pub senders: Mutex<Senders>,
}

pub(super) enum MailVisit {
    Look(Box<dyn FnOnce(&Office) + Send>),
    Sent(ChainName, u64, oneshot::Sender<Arc<Letter>>),
    Import(Arc<Letter>, oneshot::Sender<()>),
}

impl Gateway {
    async fn look<T: Send + 'static>(&self, at: fn(&Office) -> T) -> Option<T> {
        let look = |reply: oneshot::Sender<T>| {
            Visit::Mail(MailVisit::Look(Box::new(move |office| drop(reply.send(at(office))))))
        };
        self.visit(look).await.ok()
    }

    pub(crate) async fn piles(&self) -> Option<(BTreeMap<ChainName, Pile>, RangeInclusive<u32>)> {
        self.look(|office| (office.piles().clone(), office.epochs())).await
    }

    pub(crate) async fn kept_bytes(&self) -> Option<usize> {
        self.look(Office::kept_bytes).await
    }

    pub(crate) async fn sent(&self, to: ChainName, least: u64) -> Option<Arc<Letter>> {
        self.visit(|reply| Visit::Mail(MailVisit::Sent(to, least, reply))).await.ok()
    }

    pub(crate) async fn import(&self, letter: Letter) -> Option<()> {
        self.visit(|reply| Visit::Mail(MailVisit::Import(letter.into(), reply))).await.ok()
    }
}

impl Edge {
    pub async fn letter(&self, key: Key) -> Result<Arc<Letter>, Problem> {
        match self.log.record(key).await? {
            Some(Record::Mail(Fact::Letter(_, _, letter))) => Ok(letter),
            _ => Err(Code::NoRecord.because("the log has lost it")),
        }
    }

    pub async fn answer_mail(&self, mailroom: &Mailroom, ask: Ask) -> Result<Answer, Problem> {
        if let Ask::Read(key) = ask {
            return self.letter(key).await.map(Answer::Letter);
        }
        self.one_way().await;
        let answer = self.in_time(self.among(&mailroom.validators, ask)).await;
        self.one_way().await;
        answer
    }

    async fn among(&self, validators: &Validators, ask: Ask) -> Result<Answer, Problem> {
        let home = self.home();
        let (site, own) = (&*home.site, &home.chain.name);
        Ok(match ask {
            Ask::Senders(unlike) => {
                for _ in 0..HOLD.0 {
                    if Some(validators.senders(site)?.digest()) == unlike {
                        self.sleep(HOLD.1).await;
                    }
                }
                Answer::Senders(validators.senders(site)?)
            }
            Ask::Own(number) => {
                let (mailbox, sent) = validators.own(own, number).await?;
                Answer::Own(mailbox.into(), sent)
            }
            Ask::Letters { from, to, cursor, .. } => {
                let (letters, cursor) = validators.letters(site, (&from, &to), cursor).await?;
                Answer::Letters(letters, cursor)
            }
            Ask::Waiting(from) => {
                let taken = validators.mailbox(own).received(&from);
                Answer::Waiting(validators.mailbox(&from).sent(own) > taken)
            }
            Ask::Taken(to) => Answer::Taken(validators.mailbox(&to).received(own)),
            Ask::Anchor(from, pile, first) => {
                Answer::Letter(validators.anchor(site, (&from, own), (&pile, first)).await?.into())
            }
            Ask::Read(_) => return Err(Code::NoRoute.because("validators do not have this log")),
        })
    }
}
