//! A short run in which every promise holds: a real relay chain, and a record to match.
//!
//! Of its three blocks the first is approved, the second is accused falsely and upheld, and the
//! third is invalid.

use commonware_consensus::{
    simplex::types::{Finalize, Proposal},
    types::{Epoch, Round, View as EngineView},
};
use commonware_parallel::Sequential;
use commonware_utils::non_empty;
use lattice_drill::{
    HostRecord, Plan, Scenario,
    audit::Ledger,
    record::{Flaw, Rebuild, Sent, Settings, View},
};
use lattice_protocol::{
    Digest, EngineFinalization, EngineScheme, Entry, FinalityCertificate, Finalization, Params,
    RelayBlock, RelayHeader, Serial, ValidatorIndex, Verdict,
};
use lattice_relay::testing::{Net, chain};

pub const SCENARIO: &str = r#"
name = "history"
seed = 1
duration_s = 12
validators = 10

[[chains]]
count = 1
interval_ms = 6000
phase = "aligned"
bundle_bytes = [1000, 1000]
cost_ms = [1, 1]

[[adversaries]]
count = 3
behaviours = ["back-invalid", "false-dispute"]
"#;

pub struct Log {
    pub net: Net,
    pub ledger: Ledger,
    parent: Digest,
}

impl Log {
    pub fn new() -> Self {
        let net = Net::at_genesis(10, 1, Params::with_block_time(250));
        let ledger = Ledger::new(net.validator_set.clone()).unwrap();
        let mut log = Self { parent: net.validator_set.hash(), net, ledger };
        log.step(log.net.commitments_due());
        log
    }

    pub fn propose(&self, entries: Vec<Entry>) -> RelayBlock {
        let applied = self.net.try_step(&entries).unwrap().in_view(self.net.state.height() + 1);
        let header = RelayHeader {
            height: applied.state.height(),
            view: applied.state.height(),
            parent: self.parent,
            time_ms: applied.state.time_ms(),
            entries: RelayBlock::entries_hash(&entries),
            state: applied.state.root(),
            rulings: applied.rulings_root(),
        };
        RelayBlock { header, entries }
    }

    pub fn finality_certificate(&self, header: &RelayHeader) -> FinalityCertificate {
        let validator_set = &self.net.validator_set;
        let scheme = |keys: &lattice_protocol::ValidatorKeys| {
            let everyone = validator_set.engine_keys().unwrap().clone();
            EngineScheme::signer(&validator_set.namespace(), everyone, keys.engine_key()).unwrap()
        };
        let round = Round::new(Epoch::zero(), EngineView::new(header.view));
        let proposal = Proposal::new(round, EngineView::zero(), header.digest().0.into());
        let sign = |keys| Finalize::sign(&scheme(keys), proposal.clone()).unwrap();
        let votes: Vec<_> = self.net.keys.iter().map(sign).collect();
        let scheme = scheme(&self.net.keys[0]);
        let all = EngineFinalization::from_finalizes(&scheme, non_empty![@&votes], &Sequential);
        FinalityCertificate {
            headers: vec![header.clone()],
            finalization: Finalization::new(&all.unwrap()),
        }
    }

    fn step(&mut self, entries: Vec<Entry>) {
        let block = self.propose(entries);
        assert!(self.ledger.append(&block, &self.finality_certificate(&block.header)));
        self.net.state = self.net.step(&block.entries).in_view(block.header.view).state;
        self.parent = block.header.digest();
    }

    /// Includes a block and draws its checkers.
    fn include(&mut self, backers: &[ValidatorIndex]) -> Serial {
        let mut candidate = self.net.candidate(self.net.header(&chain(0), 0));
        let id = candidate.header.body.id();
        candidate.backings = [0, 1].map(|nth| self.net.backing(backers[nth], id));
        self.step(vec![Entry::Candidate(Box::new(candidate))]);
        self.step(vec![Entry::Beacon(self.net.beacon(self.net.state.height()))]);
        self.net.state.next_serial() - 1
    }

    fn vote(&mut self, voters: &[ValidatorIndex], serial: Serial, verdict: Verdict) {
        self.step(
            voters.iter().map(|&voter| self.net.votes(voter, &[(serial, verdict)])).collect(),
        );
    }
}

pub fn record() -> HostRecord {
    let scenario: Scenario = SCENARIO.parse().unwrap();
    let plan = Plan::new(&scenario);
    let (honest, liars): (Vec<_>, Vec<_>) = (0..10).partition(|&v| plan.is_honest(v));
    let mut log = Log::new();
    let approved = log.include(&honest);
    log.step(vec![log.net.certificate(approved)]);
    let accused = log.include(&honest);
    log.vote(&liars[2..], accused, Verdict::Invalid);
    log.vote(&honest, accused, Verdict::Valid);
    let invalid = log.include(&liars);
    log.vote(&honest, invalid, Verdict::Invalid);

    let log = log.ledger.facts(|_| true);
    let sent = |(nth, block): (u64, &lattice_drill::record::Included)| Sent {
        id: block.header.id(),
        chain: if nth < 2 { plan.chains[0].name.clone() } else { chain(0) },
        bundle: Sent::hash(&[nth as u8]),
        flaw: (nth == 2).then_some(Flaw::WrongHead),
        due_ms: nth * 6000,
        ready_ms: nth * 6000 + 10,
        accepted_ms: Some(nth * 6000 + 50),
        saved_ms: Some(nth * 6000 + 100),
        final_ms: (nth < 2).then_some(nth * 7000 + 2000),
        is_quick: false,
        fetch: None,
        refusal: None,
    };
    let sent: Vec<_> = (0..).zip(&log.blocks).map(sent).collect();
    let rebuild = |s: &Sent| Rebuild {
        id: s.id,
        bundle: Ok(s.bundle),
        valid: Some(s.flaw.is_none()),
        gone_ms: None,
    };
    let height = log.digests.len() as u64;
    let view = |&validator: &ValidatorIndex| View {
        validator,
        headers: vec![(1, log.digests[0]), (height, *log.digests.last().unwrap())],
        owed_height: Some(height),
        disabled: liars.clone(),
        finals: vec![sent[1].id],
    };
    HostRecord {
        scenario,
        genesis: Digest::ZERO,
        place: 0,
        settings: Settings { hosts: 1, retention_ms: 60_000, ..Settings::default() },
        started_ms: 0,
        ended_ms: 102_000,
        views: honest.iter().map(view).collect(),
        rebuilds: sent.iter().map(rebuild).collect(),
        sent,
        log,
        testimony: Default::default(),
        checks: vec![6, 2, 1],
        costs: Vec::new(),
        counters: Default::default(),
        rationed_requests: 0,
        load: Vec::new(),
        mishaps: Vec::new(),
        shortfall: Default::default(),
        timeline: None,
    }
}
