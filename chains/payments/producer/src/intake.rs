//! Which of the waiting messages a block may take. One that must wait holds up only its own sender.

use std::collections::BTreeSet;

use crate::rules::{Abroad, Arrival, Note};
use crate::{Error, Inbox, Ledger};

#[derive(Default)]
pub(crate) struct Intake {
    pub arrivals: Vec<Arrival>,
    /// The senders of which some money goes back.
    refunded: BTreeSet<String>,
}

impl Ledger {
    /// Each sender's messages, up to a refund that its account has no room for, or a payment that must go
    /// back and may not.
    pub(crate) fn intake(
        &self,
        offered: &[Arrival],
        time_ms: u64,
        may_refund: impl Fn(&str) -> bool,
    ) -> Result<Intake, Error> {
        let mut one = Abroad { time_ms: Some(time_ms), ..self.abroad()? };
        let (mut state, mut intake) = (self.state.clone(), Intake::default());
        for all in offered.chunk_by(|one, next| one.0 == next.0) {
            for arrival @ (from, note) in all {
                if let Some(Note::Refund { to, amount }) = note
                    && self.has_partner(from)
                    && state.accounts.get(to)?.balance.checked_add(*amount).is_none()
                {
                    break;
                }
                one.arrivals = vec![arrival.clone()];
                if !state.settle(&one)?.is_empty() {
                    if !may_refund(from) {
                        break;
                    }
                    intake.refunded.insert(from.clone());
                }
                intake.arrivals.push(arrival.clone());
            }
        }
        Ok(intake)
    }
}

impl Inbox {
    /// Leaves out the payments whose refunds have no room, and names their senders. A sender that takes no
    /// refunds fills its room for good, so to wait would stop all others.
    ///
    /// # Errors
    /// As [`Ledger::reception`].
    pub async fn fit(
        &mut self,
        ledger: &Ledger,
        lacks_room: impl AsyncFn(Vec<u8>) -> bool,
    ) -> Result<BTreeSet<String>, Error> {
        let without = |held: &BTreeSet<String>| {
            ledger.intake(&self.arrivals, self.time_ms, |from| !held.contains(from))
        };
        let fits = async |Intake { arrivals, .. }| {
            Ok::<_, Error>(!lacks_room(ledger.reception(arrivals, self.time_ms)?).await)
        };
        let all = without(&BTreeSet::new())?;
        let mut held = all.refunded.clone();
        if held.is_empty() || fits(all).await? {
            return Ok(BTreeSet::new());
        }
        let mut senders = Vec::from_iter(held.clone());
        senders.sort_by_key(|from| !ledger.has_partner(from));
        for from in senders {
            held.remove(&from);
            if !fits(without(&held)?).await? {
                held.insert(from);
            }
        }
        self.arrivals = without(&held)?.arrivals;
        Ok(held)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rules::{Bundle, Partners};

    const ACCOUNT: [u8; 32] = [1; 32];

    fn ledger(balance: u64) -> Ledger {
        let chains = ["east", "north"].map(String::from).into();
        Ledger::with_partners(Partners { salt: [0; 32], chains }, &[(ACCOUNT, balance)]).unwrap()
    }

    fn pay(from: &str, amount: u64, deadline_ms: Option<u64>) -> Arrival {
        (from.into(), Some(Note::Pay { from: [2; 32], to: ACCOUNT, amount, deadline_ms }))
    }

    /// Bug 4227.
    #[test]
    fn a_refund_waits_until_its_account_has_room() {
        let refund = ("north".to_owned(), Some(Note::Refund { to: ACCOUNT, amount: 100 }));
        let offered = vec![pay("east", 1, None), refund, pay("north", 2, None)];
        let gain = |balance| {
            let before = ledger(balance);
            let after = before.after(&before.reception(offered.clone(), 9).unwrap()).unwrap();
            after.account(&ACCOUNT).balance - balance
        };
        assert_eq!([gain(u64::MAX - 100), gain(u64::MAX - 103)], [1, 103]);
        let alone = ledger(u64::MAX - 99).reception(offered[1..].to_vec(), 9);
        assert!(matches!(&alone, Err(Error::NoRoom(from)) if from == "north"), "{alone:?}");
    }

    /// Bug 4228.
    #[tokio::test]
    async fn a_sender_whose_refunds_have_no_room_holds_up_nobody_else() {
        let arrivals = vec![
            pay("east", 1, Some(0)),
            pay("east", 2, None),
            pay("north", 4, None),
            pay("north", 8, Some(0)),
            pay("north", 16, None),
            pay("other", 32, None),
        ];
        for (full, taken) in [
            (&[][..], &[0, 1, 2, 3, 4, 5][..]),
            (&["other"], &[0, 1, 2, 3, 4]),
            (&["north"], &[0, 1, 2, 5]),
            (&["east", "north", "other"], &[2]),
        ] {
            let lacks_room = async |body: Vec<u8>| {
                let (Bundle { mut witness, .. }, abroad) = Bundle::read(&body).unwrap();
                witness.settle(&abroad.unwrap()).unwrap().iter().any(|(to, _)| full.contains(to))
            };
            let (held_up, senders) = Default::default();
            let mut inbox = Inbox { time_ms: 9, arrivals: arrivals.clone(), held_up, senders };
            let held = inbox.fit(&ledger(0), lacks_room).await.unwrap();
            assert_eq!(Vec::from_iter(held), full);
            assert_eq!(
                inbox.arrivals,
                Vec::from_iter(taken.iter().map(|at| arrivals[*at].clone()))
            );
        }
    }
}
