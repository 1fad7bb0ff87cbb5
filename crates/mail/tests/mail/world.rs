//! Chains that run `chains/postman`. Their backers sign anything, so only the checkers' verdict counts.

use bytes::Bytes;
use lattice_client::{Draft, Preparation, Prepared, RunError, Runner};
use lattice_mail::{Envelope, Finality, Letter, Mailbox, Offer, Opened, Pile};
use lattice_protocol::*;
use lattice_relay::testing::{Net, chain};
use lattice_validator::{Case, CheckStep, Finding, Source, Validation, WasmValidation};
use std::{collections::BTreeMap, sync::LazyLock};

pub static RUNNER: LazyLock<Runner> = LazyLock::new(Runner::default);
pub static POSTMAN: LazyLock<Rules> = LazyLock::new(|| {
    let text = include_bytes!("../../../../chains/postman/postman.wat");
    Rules {
        module: lattice_executor::to_binary(text).unwrap().into(),
        ..lattice_relay::testing::rules(0)
    }
});

fn order(kind: u8, name: &str, number: usize) -> Vec<u8> {
    [&[kind, name.len() as u8], name.as_bytes(), &(number as u32).to_le_bytes()].concat()
}

pub fn send_to(name: &str, payload: impl AsRef<[u8]>) -> Vec<u8> {
    [&order(b'S', name, payload.as_ref().len()), payload.as_ref()].concat()
}

pub fn send(to: usize, payloads: &[&str]) -> Vec<u8> {
    payloads.iter().flat_map(|payload| send_to(chain(to).as_str(), payload)).collect()
}

pub fn skip(from: usize, count: usize) -> Vec<u8> {
    order(b'K', chain(from).as_str(), count)
}

pub fn now(max_age_ms: u32) -> Vec<u8> {
    [&b"N"[..], &max_age_ms.to_le_bytes()].concat()
}

#[derive(Clone)]
pub struct Block {
    pub header: Header,
    pub bundle: Bytes,
}

#[derive(Clone)]
pub struct Final {
    pub proof: Proof,
    pub opened: Opened,
}

impl Final {
    pub fn letter(&self, to: usize) -> Letter {
        self.opened.letter(&chain(to), Finality::of_block(self.proof.clone())).unwrap()
    }
}

#[derive(Clone)]
pub struct World {
    pub net: Net,
    pub mailboxes: Vec<Mailbox>,
}

impl World {
    pub fn new(validators: ValidatorIndex, chains: usize) -> Self {
        let params = Params {
            machines: Machines::AMPLE,
            retention_ms: 60_000,
            ..Params::with_block_time(250)
        };
        let mut net = Net::founded(validators, chains, params, |it| {
            (it.rules, it.interval_ms, it.module_quota) = (POSTMAN.clone(), 500, 20_000);
        });
        net.step(&net.commitments_due());
        Self { net, mailboxes: vec![Mailbox::default(); chains] }
    }

    pub fn preparation(&self, index: usize, body: &[u8]) -> Preparation {
        let own = self.net.state.chain(&chain(index)).unwrap();
        Preparation {
            rules: own.rules_at(own.included.number + 1).rules.clone(),
            parent_head: own.included.head,
            mailbox: self.mailboxes[index].clone(),
            time_ms: self.net.state.time_ms(),
            leeway: Default::default(),
            body: Bytes::copy_from_slice(body),
            cpu_ms: own.reservation.cpu_ms,
        }
    }

    pub fn prepare(
        &self,
        index: usize,
        body: &[u8],
        letters: &[&Letter],
    ) -> Result<Prepared, RunError> {
        self.preparation(index, body).with_all(&RUNNER, letters.iter().copied().cloned().collect())
    }

    pub fn offer(&self, index: usize, piles: &BTreeMap<ChainName, Pile>) -> Offer {
        let epochs = self.net.validator_set.letter_epochs(self.net.state.time_ms());
        Offer::new(piles, &self.mailboxes[index], &epochs, (POSTMAN.limits, 800), |_| false)
    }

    pub fn block(&self, index: usize, head: Head, bundle: Bytes, mail: Option<Mail>) -> Block {
        let Net { validator_set, producer, state, .. } = &self.net;
        let (parent, rules) =
            (state.chain(&chain(index)).unwrap().included, self.net.header(&chain(index), 0).rules);
        let draft = Draft::new(validator_set, producer, chain(index), parent, rules, head, bundle);
        let Draft { header, bundle, .. } = draft.with_mail(validator_set, producer, mail);
        Block { header: header.body, bundle }
    }

    pub fn honest(&self, index: usize, Prepared { bundle, opened, head, .. }: &Prepared) -> Block {
        self.block(index, *head, bundle.clone(), Some(opened.mail()))
    }

    /// A block with any envelope, whose head and header fit it as well as they can.
    pub fn crafted(&self, index: usize, envelope: &Envelope, body: &[u8]) -> Block {
        let (bundle, parent_head) =
            (envelope.before(body), self.preparation(index, b"").parent_head);
        let unchanged = || Opened {
            envelope: envelope.clone(),
            body: body.to_vec().into(),
            mailbox: envelope.mailbox.clone(),
        };
        let opened = Opened::new(&bundle).unwrap_or_else(|_| unchanged());
        let head =
            RUNNER.run_opened(&POSTMAN, parent_head, &opened).map_or(Head::ZERO, |it| it.0.head);
        self.block(index, head, bundle, Some(opened.mail()))
    }

    pub fn taking(&self, index: usize, letters: &[&Letter]) -> Block {
        let mut envelope =
            Envelope::new(self.mailboxes[index].clone(), self.net.state.time_ms(), Vec::new());
        envelope.letters = letters.iter().copied().cloned().collect();
        self.crafted(index, &envelope, b"")
    }

    /// By a checker that remembers nothing.
    pub fn verdict(&self, block: &Block) -> Result<(), String> {
        self.verdict_if(block, |_| {})
    }

    pub fn verdict_if(&self, block: &Block, change: impl Fn(&mut Case)) -> Result<(), String> {
        let Block { header, bundle } = block;
        let rules = self.net.state.chain(&header.chain).unwrap().rules_of(header).clone();
        let mut case =
            Case::new(&self.net.state, header.clone(), rules, Source::Whole(bundle.clone()));
        change(&mut case);
        let genesis = self.net.validator_set.genesis().clone();
        let mut check = WasmValidation::new(ValidatorSet::new(genesis).unwrap()).begin(case);
        loop {
            match check.step() {
                CheckStep::Done(Finding::Valid(_)) => return Ok(()),
                CheckStep::Done(Finding::Invalid(why)) => return Err(why),
                CheckStep::Done(_) => panic!("there is no verdict"),
                CheckStep::Working | CheckStep::Encoded(_) => {}
            }
        }
    }

    #[track_caller]
    pub fn rejects(&self, block: &Block, why: &str) {
        let verdict = self.verdict(block).expect_err(why);
        assert!(verdict.contains(why), "{verdict}");
    }

    #[track_caller]
    pub fn include(&mut self, block: &Block) -> Serial {
        self.net.step(&self.net.commitments_due());
        self.net.step(&[Entry::Candidate(self.net.candidate(block.header.clone()).into())]);
        self.net.state.next_serial() - 1
    }

    #[track_caller]
    pub fn finalize(&mut self, index: usize, prepared: Prepared) -> Final {
        let block = self.honest(index, &prepared);
        assert_eq!(self.verdict(&block), Ok(()));
        let serial = self.include(&block);
        let ruled = self.net.approve(serial);
        self.mailboxes[index] = prepared.opened.mailbox.clone();
        Final {
            proof: self.net.validator_set.linked(self.net.proof(&ruled, 0)),
            opened: prepared.opened,
        }
    }

    #[track_caller]
    pub fn make(&mut self, index: usize, body: &[u8], letters: &[&Letter]) -> Final {
        self.finalize(index, self.prepare(index, body, letters).unwrap())
    }

    pub fn change_validators(&mut self) {
        let (stay, params) = (1..self.net.everyone().end, self.net.validator_set.params().clone());
        self.net = self.net.hand_over(&self.net.charter(stay, &[None, None], params));
        self.net.idle(self.net.validator_set.opening().unwrap().time_ms);
    }

    /// By the real state of this epoch.
    pub fn tip(&self, header: &Header) -> Finality {
        let Net { state, validator_set, keys, .. } = &self.net;
        let mut proof =
            self.net.chain_proof(&state.chain(&header.chain).unwrap().info(), state.height());
        proof.state_witness = state.witness(&header.chain).unwrap();
        let seal = &mut proof.finality_certificate;
        seal.headers[0].state = state.root();
        seal.finalization = finalize_as(validator_set, keys, &seal.headers[0]).unwrap();
        Finality::of_tip(validator_set.epoch(), header.clone(), proof)
    }
}

pub fn piles<'a>(letters: impl IntoIterator<Item = &'a Letter>) -> BTreeMap<ChainName, Pile> {
    let mut piles = BTreeMap::<_, Pile>::new();
    for letter in letters {
        piles.entry(letter.sender().clone()).or_default().add(letter, 0, usize::MAX);
    }
    piles
}

pub fn is_invented(name: &ChainName) -> bool {
    !name.as_str().starts_with("chain-")
}
