//! The checked-in modules, run as validators run them. Each verdict is compared with the rules'
//! source, run natively, so a module that has fallen behind its source fails here.

use std::sync::LazyLock;

use lattice_executor::{Invalid, Limits, Outcome, Program};
use lattice_payments::rules::{self, Account, Accounts, Address, Bundle, Error, Transfer};
use lattice_payments::wallet::{SigningKey, address};
use lattice_payments::{Ledger, MODULE, MODULE_V2};

const LIMITS: Limits = Limits { fuel: 1_000_000_000, memory_bytes: 64 << 20 };
const CURRENCY: [u8; 32] = [7; 32];

static V1: LazyLock<Program> = LazyLock::new(|| Program::prepare(MODULE, LIMITS).unwrap());

type Verdict = Result<[u8; 32], Error>;

fn key(n: u8) -> SigningKey {
    SigningKey::from_bytes(&[n; 32])
}

fn of(n: u8) -> Address {
    address(&key(n))
}

/// Accounts 0 to 49 hold 5,000 each.
fn ledger() -> Ledger {
    Ledger::found(CURRENCY, &(0..50).map(|n| (of(n), 5_000)).collect::<Vec<_>>()).unwrap()
}

fn agree(program: &Program, native: Verdict, ledger: &Ledger, bundle: &[u8]) -> Verdict {
    match (program.run(ledger.head(), bundle.to_vec().into()).unwrap(), native) {
        (Outcome::Head { head, .. }, Ok(expected)) if head == expected => native,
        (Outcome::Invalid(Invalid::Rejected(why)), Err(error)) if why == error.to_string() => {
            native
        }
        other => panic!("the module and its source disagree (run chains/build.sh): {other:?}"),
    }
}

fn judge(ledger: &Ledger, bundle: &[u8]) -> Verdict {
    agree(&V1, rules::validate(&ledger.head(), bundle), ledger, bundle)
}

fn judge_transfers(ledger: &Ledger, transfers: &[Transfer]) -> Verdict {
    judge(ledger, &ledger.bundle(transfers.to_vec()))
}

#[test]
fn transfers_move_money_and_the_module_follows_the_ledger() {
    let mut ledger = ledger();
    // To an old account, to a new one, on from there, to oneself, and everything that is left.
    for (from, to, amount) in [(0, 1, 10), (1, 200, 70), (200, 201, 30), (2, 2, 99), (0, 3, 4_990)]
    {
        let bundle = ledger.bundle(vec![ledger.sign(&key(from), of(to), amount)]);
        assert!(bundle.len() < 1_200, "the witness holds only two paths");
        let head = judge(&ledger, &bundle).unwrap();
        ledger = ledger.after(&bundle).unwrap();
        assert_eq!(head, ledger.head());
    }
    let balances = [0, 1, 2, 3, 200, 201].map(|n| ledger.account(&of(n)).balance);
    assert_eq!(balances, [0, 4_940, 5_000, 9_990, 40, 30]);
}

#[test]
fn a_hundred_transfers_that_build_on_each_other_fit_one_block() {
    let ledger = ledger();
    let pass_on = |n| Transfer::sign(&key(n), &CURRENCY, of(n + 1), 5_000, 0);
    let bundle = ledger.bundle((49..149).map(pass_on).collect());
    assert_eq!(judge(&ledger, &bundle), Ok(ledger.after(&bundle).unwrap().head()));
}

#[test]
fn any_number_of_parts_gives_the_same_head_and_finds_a_forgery_anywhere() {
    let ledger = ledger();
    let transfers = Vec::from_iter((0..11).map(|n| ledger.sign(&key(n), of(49), 1)));
    let head = judge_transfers(&ledger, &transfers).unwrap();
    for parts in 1..=8 {
        let run = |transfers| {
            V1.start_parts(ledger.head(), &ledger.bundle(transfers).into(), parts)
                .finish(2)
                .unwrap()
        };
        assert!(matches!(run(transfers.clone()), Outcome::Head { head: ran, .. } if ran == head));
        for place in 0..transfers.len() {
            let mut forged = transfers.clone();
            forged[place].signature[0] ^= 1;
            assert_eq!(run(forged), Outcome::Invalid(Invalid::Rejected(Error::Forged.to_string())));
        }
    }
}

#[test]
fn a_forged_signature_is_invalid() {
    let ledger = ledger();
    let honest = ledger.sign(&key(0), of(1), 10);
    for forged in [
        Transfer { from: of(0), ..ledger.sign(&key(1), of(1), 10) },
        Transfer { amount: 11, ..honest.clone() },
        Transfer { to: of(2), ..honest.clone() },
        Transfer { signature: [0; 64], ..honest.clone() },
        Transfer::sign(&key(0), &[8; 32], of(1), 10, 0),
    ] {
        assert_eq!(judge_transfers(&ledger, &[forged]), Err(Error::Forged));
    }
}

#[test]
fn a_double_spend_is_invalid() {
    let before = ledger();
    let (first, rival) = (before.sign(&key(0), of(1), 10), before.sign(&key(0), of(2), 10));
    let bundle = before.bundle(vec![first.clone()]);
    let after = before.after(&bundle).unwrap();
    for again in [first.clone(), rival] {
        let both = [first.clone(), again];
        assert_eq!(judge_transfers(&before, &both), Err(Error::WrongNonce));
        assert_eq!(judge_transfers(&after, &both[1..]), Err(Error::WrongNonce));
    }
    assert_eq!(judge(&after, &bundle), Err(Error::WrongWitness));
    assert_eq!(judge_transfers(&after, &[Transfer { nonce: 1, ..first }]), Err(Error::Forged));
}

#[test]
fn money_is_neither_overdrawn_nor_overflowed() {
    let ledger = Ledger::found(CURRENCY, &[(of(0), 5), (of(1), u64::MAX)]).unwrap();
    let pay =
        |from, to, amount| judge_transfers(&ledger, &[ledger.sign(&key(from), of(to), amount)]);
    assert_eq!(pay(0, 2, 6), Err(Error::Overdrawn));
    assert_eq!(pay(0, 0, 6), Err(Error::Overdrawn));
    assert_eq!(pay(9, 0, 1), Err(Error::Overdrawn));
    assert_eq!(pay(0, 1, 1), Err(Error::TooLarge));
}

#[test]
fn a_witness_can_neither_lie_nor_leave_an_account_out() {
    let ledger = ledger();
    let honest = ledger.bundle(vec![ledger.sign(&key(0), of(1), 10)]);
    let altered = |alter: fn(&mut Accounts)| {
        let mut bundle: Bundle = borsh::from_slice(&honest).unwrap();
        alter(&mut bundle.witness.accounts);
        judge(&ledger, &borsh::to_vec(&bundle).unwrap())
    };
    let enrich = |a: &mut Accounts| a.set(&of(0), Account { balance: 9_999, nonce: 0 }).unwrap();
    assert_eq!(altered(enrich), Err(Error::WrongWitness));
    assert_eq!(altered(|a| *a = a.witness([of(0)])), Err(Error::MissingAccount));
    assert_eq!(altered(|a| *a = a.witness([of(1)])), Err(Error::MissingAccount));

    for at in 0..honest.len() {
        let mut flipped = honest.clone();
        flipped[at] ^= 1;
        assert!(judge(&ledger, &flipped).is_err(), "byte {at} does not matter");
    }
    for malformed in [vec![2; 100_000], honest[..100].to_vec(), [&honest[..], &[0]].concat()] {
        assert_eq!(judge(&ledger, &malformed), Err(Error::Malformed));
    }
}

#[test]
fn the_second_version_caps_a_transfer_and_keeps_the_state() {
    let (ledger, v2) = (ledger(), Program::prepare(MODULE_V2, LIMITS).unwrap());
    let both = |amount| {
        let bundle = ledger.bundle(vec![ledger.sign(&key(0), of(1), amount)]);
        let native = rules::validate_v2(&ledger.head(), &bundle);
        (judge(&ledger, &bundle).unwrap(), agree(&v2, native, &ledger, &bundle))
    };
    let (head, under_v2) = both(1_000);
    assert_eq!(under_v2, Ok(head));
    assert_eq!(both(1_001).1, Err(Error::TooLarge));
}

#[test]
fn money_comes_only_from_partners_in_time_and_is_otherwise_sent_back() {
    use lattice_executor::{Mail, mail};
    use rules::{Note, Partners, Route};
    let partners = Partners { salt: CURRENCY, chains: ["west".into()].into() };
    let ledger = Ledger::with_partners(partners, &[(of(0), 100)]).unwrap();
    let program = Program::prepare(lattice_payments::MODULE_PARTNERS, LIMITS).unwrap();
    let run = |body: &[u8], messages: &[(&str, Vec<u8>)]| {
        let message = |(from, payload): &(&str, Vec<u8>)| mail::Message {
            from: from.to_string(),
            number: 0,
            payload: payload.clone(),
        };
        let inbox = mail::Inbox::from_iter(messages.iter().map(message));
        let given = Mail { desk: mail::Desk::new(inbox.clone(), 50), fuel: 0 };
        let outcome = program.start_with_mail(ledger.head(), body.to_vec().into(), given).finish(1);
        let (native, sent) =
            mail::with(inbox, 50, || rules::validate_abroad(&ledger.head(), body)).unwrap();
        match (outcome.unwrap(), native) {
            (Outcome::Head { head, outbox, .. }, Ok(expected)) => {
                assert_eq!((head, &*outbox.unwrap()), (expected, &sent))
            }
            (outcome, native) => assert_eq!(
                outcome,
                Outcome::Invalid(Invalid::Rejected(native.unwrap_err().to_string()))
            ),
        }
        let after = native.map(|_| ledger.after(body).unwrap())?;
        assert_eq!(Ok(after.head()), native);
        let notes = sent.sent.values().flatten().map(|it| borsh::from_slice::<Note>(it).unwrap());
        Ok((after.account(&of(0)).balance, Vec::from_iter(notes)))
    };
    let pay = |amount, deadline_ms| Note::Pay { from: of(1), to: of(0), amount, deadline_ms };
    let refund = |to, amount| Note::Refund { to: of(to), amount };
    for (from, note, after) in [
        ("west", Some(pay(7, Some(50))), (107, vec![])),
        ("west", Some(pay(7, Some(49))), (100, vec![refund(1, 7)])),
        ("west", Some(pay(u64::MAX, None)), (100, vec![refund(1, u64::MAX)])),
        ("west", Some(refund(0, 7)), (107, vec![])),
        ("west", None, (100, vec![])),
        ("eve", Some(pay(7, None)), (100, vec![refund(1, 7)])),
        ("eve", Some(refund(0, 7)), (100, vec![])),
    ] {
        let payload = note.map_or(b"junk".to_vec(), |note| borsh::to_vec(&note).unwrap());
        let body = |time_ms| ledger.reception(vec![(from.into(), note)], time_ms).unwrap();
        assert_eq!(run(&body(50), &[(from, payload.clone())]), Ok(after));
        assert_eq!(run(&body(49), &[(from, payload.clone())]), Err(Error::WrongMail));
        assert_eq!(run(&body(50), &[("other", payload)]), Err(Error::WrongMail));
        assert_eq!(run(&body(50), &[]), Err(Error::WrongMail));
    }
    let remit = |chain: &str, amount| {
        run(
            &ledger
                .remittance(
                    &key(0),
                    Route { chain: chain.into(), deadline_ms: None },
                    of(1),
                    amount,
                )
                .unwrap(),
            &[],
        )
    };
    assert_eq!(
        remit("west", 30),
        Ok((70, vec![Note::Pay { from: of(0), to: of(1), amount: 30, deadline_ms: None }]))
    );
    assert_eq!(
        [remit("west", 101), remit("eve", 30)],
        [Err(Error::Overdrawn), Err(Error::NoPartner)]
    );
}
