//! Giving a queued body a new envelope, once its time has grown too old, its letters' proofs have ended, or
//! its parent has left another mailbox. It keeps to all that its team has stated.

use super::{prepare::Age, wrong};
use crate::Gateway;
use lattice_client::{Preparation, Prepared, blocking};
use lattice_http::{Code, Problem};
use lattice_mail::{Envelope, Letter, Mailbox, Opened};
use lattice_producer::{Bundle, Output, Renewal, chosen};

/// The post is dropped on any error that does not pass, so what tells nothing about its body must pass.
fn passing(why: Problem) -> Problem {
    Code::Unavailable.because(why.detail)
}

/// For a try with this time, in place of the `old` envelope.
fn age_of(old: &Envelope, time_ms: u64) -> Age {
    if time_ms == old.time_ms { Age::Vetted } else { Age::LeftToValidators }
}

impl Gateway {
    /// It changes as little as it can, since the team may count on the head that it was told.
    pub(crate) async fn prepare_again(&self, renewal: Renewal) -> Result<Output, Problem> {
        let Renewal { bundle, number, parent, parent_head, rules, head, stated } = renewal;
        let bytes = bundle.bytes().clone();
        let Opened { mut envelope, body, .. } =
            blocking(move || Opened::new(&bytes)).await.map_err(wrong)?;
        envelope.leeway.time &= !stated.time;
        envelope.leeway.take &= !stated.take;
        let old = envelope.before(&body);
        let chain = self.terms().await.map_err(passing)?;
        let terms = chosen(chain.choices(number), Some(rules)).map_err(passing)?;
        let (rules, mailbox, now_ms) = tokio::try_join!(
            self.rules_soon(number, terms.hash),
            self.mailbox_after(number - 1, parent),
            self.read_clock(self.height())
        )
        .map_err(passing)?;
        let (leeway, mut why) = (envelope.leeway, wrong("validators refuse its envelope"));
        let time_ms = if leeway.time { now_ms.max(mailbox.time_ms) } else { envelope.time_ms };
        // Each is a time, and whether it takes the same messages.
        let mut tries = vec![(time_ms, true)];
        tries.extend(head.map(|_| (envelope.time_ms, true)).filter(|it| it.0 != time_ms));
        tries.extend(leeway.take.then_some((time_ms, false)));
        for (time_ms, is_same) in tries {
            let attempt = async {
                if time_ms < mailbox.time_ms {
                    return Err(wrong(lattice_mail::Flaw::TimeFalls(mailbox.time_ms)));
                }
                let offer = match is_same {
                    true => Err(self.same_letters(&envelope, &mailbox)?),
                    false => Ok(self.offer(terms, &mailbox).await),
                };
                let (rules, mailbox, body) = (rules.rules.clone(), mailbox.clone(), body.clone());
                let cpu_ms = terms.cpu_ms;
                let block =
                    Preparation { rules, parent_head, mailbox, time_ms, leeway, body, cpu_ms };
                self.enclose((number, terms), block, offer, age_of(&envelope, time_ms)).await
            };
            match attempt.await {
                Ok(made) if made.bundle == old || made.bundle == bundle.bytes() => {}
                Err(no) if no.code.is_passing() || no.code == Code::Internal => why = passing(no),
                Ok(made) if head.is_none_or(|it| it == made.head) => {
                    return Ok(self.output_of(made).await);
                }
                _ if why.code.is_passing() => {}
                Ok(made) => {
                    why = wrong(format!("it would not have the stated head, but {}", made.head))
                }
                Err(no) => why = no,
            }
        }
        Err(why)
    }

    /// The messages of an `old` envelope, for the child of a block with this `mailbox`. If they were left to
    /// the gateway, each sender's begin where that block's have ended.
    fn same_letters(&self, old: &Envelope, mailbox: &Mailbox) -> Result<Vec<Letter>, Problem> {
        let (held, epochs, mut all) = (self.office.held.borrow(), self.epochs(), Vec::new());
        for letter in &old.letters {
            let (from, numbers) = (letter.sender(), letter.numbers());
            let first = mailbox.received(from);
            let is_in_turn = numbers.is_empty() || numbers.start == first;
            if is_in_turn && letter.source.finality.is_fit(&epochs) {
                all.push(letter.clone());
                continue;
            } else if !is_in_turn && !old.leeway.take {
                let stated = numbers.start;
                return Err(wrong(format!(
                    "it takes message {stated} from {from}, whose next is {first}"
                )));
            } else if !numbers.is_empty() && numbers.end <= first {
                continue;
            }
            let end = if numbers.is_empty() { first } else { numbers.end };
            let pile = held.piles.get(from).filter(|pile| pile.lacks(first) >= end);
            let pile =
                pile.ok_or_else(|| wrong(format!("its messages from {from} are not here")))?;
            let unproven = || format!("its messages from {from} have no new proof yet");
            all.push(
                pile.letter(first..end, &epochs)
                    .ok_or_else(|| Code::Unavailable.because(unproven()))?,
            );
        }
        Ok(all)
    }

    async fn output_of(&self, Prepared { bundle, opened, head, .. }: Prepared) -> Output {
        let (bundle, mail, opened) =
            blocking(move || (Bundle::new(bundle), opened.mail(), opened)).await;
        self.office.remember(mail.mailbox, &opened.mailbox);
        Output::Prepared(bundle, mail.into(), head)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::Mail;

    /// Bug 4420.
    #[test]
    fn only_a_time_that_is_kept_can_be_found_too_old_here() {
        let old = Envelope::new(Mailbox::default(), 5, Vec::new());
        let mail = Mail { until_ms: Some(9), ..Opened::new(&old.before(b"")).unwrap().mail() };
        let vetted = [5, 6].map(|time_ms| age_of(&old, time_ms).applied_to(mail.clone()).until_ms);
        assert_eq!(vetted, [Some(9), None]);
    }
}
