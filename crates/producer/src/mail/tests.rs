//! What the simulator's short letters do not reach.

use super::*;
use lattice_executor::mail::Outbox;
use lattice_mail::{Cursor, Envelope, Finality, Opened, Row};
use lattice_protocol::Entry;
use lattice_relay::testing::{Net, chain};

const TIP: u64 = 1000;

/// Chain 0 listens to chain 1, which has sent it far more than its room.
struct Bench {
    office: Office,
    proven: Proven,
    letters: Vec<Letter>,
    log: BTreeMap<crate::Key, Fact>,
    /// The first message of each letter that was fetched.
    fetched: Vec<u64>,
    taken: u64,
    number: u64,
}

impl Bench {
    fn new() -> Self {
        let mut net = Net::new(4, 2);
        net.step(&[Entry::Candidate(net.candidate(net.header(&chain(1), 0)).into())]);
        let ruled = net.approve(0);
        let (finality, mut mailbox) =
            (Finality::of_block(net.proof(&ruled, 0)), Mailbox::default());
        let letter = |_| {
            let mut envelope = Envelope::new(mailbox.clone(), 1, Vec::new());
            let sent = [(chain(0).to_string(), vec![vec![0; 250_000]; 40])].into();
            envelope.record(Outbox { sent, ..Outbox::default() });
            let opened = Opened::new(&envelope.before(&[])).unwrap();
            mailbox = opened.mailbox.clone();
            let letter = opened.letter(&chain(0), finality.clone()).unwrap();
            Letter { messages: vec![letter.messages[0].clone(); 40], ..letter }
        };
        let (validator_set, info) =
            (net.validator_set.clone(), net.state.chain(&chain(0)).unwrap().info());
        Self {
            office: Office::new(chain(0), Senders::Only([chain(1)].into())),
            proven: Proven { validator_set, height: 1, chain: info },
            letters: (0..30).map(letter).collect(),
            log: BTreeMap::new(),
            fetched: Vec::new(),
            taken: 0,
            number: 0,
        }
    }

    fn answer(&mut self, ask: Ask) -> Result<Answer, Problem> {
        Ok(match ask {
            Ask::Senders(_) => Answer::Senders(Mailboxes([(chain(0), 1), (chain(1), TIP)].into())),
            Ask::Waiting(_) => Answer::Waiting(false),
            Ask::Own(_) => {
                let rows = [(chain(1), Row { received: self.taken, ..Row::default() })].into();
                Answer::Own(Mailbox { time_ms: 1, rows, ..Mailbox::default() }.into(), Vec::new())
            }
            Ask::Letters { cursor: Cursor { message, .. }, .. } => {
                let letter = self.letters.get(message as usize / 40).cloned();
                self.fetched.extend(letter.as_ref().map(|it| it.numbers().start));
                let block = letter.is_none().then_some(TIP);
                let message = letter.as_ref().map_or(message, |it| it.numbers().end);
                Answer::Letters(Vec::from_iter(letter), Cursor { block, message })
            }
            Ask::Read(key) => match self.log.get(&key) {
                Some(Fact::Letter(_, _, letter)) => Answer::Letter(letter.clone()),
                _ => return Err(Code::NoRecord.because("it is damaged")),
            },
            Ask::Taken(_) | Ask::Anchor(..) => return Err(Code::Unavailable.because("not now")),
        })
    }

    /// Answers until nothing more is asked, and gives what was fetched meanwhile.
    fn settle(&mut self) -> Vec<u64> {
        for _ in 0..100 {
            let (asks, _) = self.office.advance(&self.proven, self.number);
            self.log.extend(self.office.facts.drain(..).map(|fact| (fact.key(), fact)));
            if asks.is_empty() {
                return std::mem::take(&mut self.fetched);
            }
            for (topic, ask) in asks {
                let answer = self.answer(ask);
                self.office.note_answer(topic.0, answer);
            }
        }
        panic!("it asks without end");
    }

    /// A final block takes the messages up to this number. Gives what is fetched, and how many are ready then.
    fn take(&mut self, taken: u64) -> (Vec<u64>, u64) {
        (self.taken, self.number) = (taken, self.number + 1);
        let fetched = self.settle();
        (fetched, self.office.piles[&chain(1)].reach(taken, &self.office.epochs()) - taken)
    }
}

#[test]
fn a_full_room_stops_fetching_until_messages_are_taken() {
    let mut bench = Bench::new();
    assert_eq!(bench.settle(), Vec::from_iter((0..27).map(|letter| 40 * letter)));
    assert_eq!(bench.office.kept_bytes() / 10_000_000, 26);
    assert!(bench.office.piles[&chain(1)].bytes() < 33 << 20);
    assert_eq!(bench.take(80), (vec![26 * 40, 27 * 40, 28 * 40], 135));
}

#[test]
fn a_letter_that_the_log_has_lost_is_fetched_again() {
    let mut bench = Bench::new();
    bench.settle();
    bench.log.remove(&fact::letter_key(Way::In, &chain(1), &(200..240)));
    let (fetched, ready) = bench.take(160);
    assert!(fetched.contains(&200) && !fetched.contains(&160), "{fetched:?}");
    assert_eq!(ready, 135);
}
