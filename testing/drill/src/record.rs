//! What one host saw in a drill. The audit and the report are pure functions of all the records.
//!
//! Unless a field says otherwise, times are milliseconds from the start of the scenario's clock.

use crate::{
    plan::NEVER,
    scenario::{Hardware, Links, Scenario, Through},
    timeline::Timeline,
};
use lattice_devnet::machine::Fitted;
use lattice_protocol::{
    BlockId, ChainName, Digest, Header, Level, RulingKind, Serial, ValidatorIndex, Verdict,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostRecord {
    pub scenario: Scenario,
    pub genesis: Digest,
    /// This host's place among `settings.hosts`.
    pub place: usize,
    pub settings: Settings,
    /// When the scenario's clock started, in milliseconds since 1970.
    pub started_ms: u64,
    /// When the host stopped waiting for blocks and disputes to end.
    pub ended_ms: u64,
    /// What this host's producers handed in.
    pub sent: Vec<Sent>,
    pub log: RelayFacts,
    /// What this host's honest validators showed.
    pub views: Vec<View>,
    pub rebuilds: Vec<Rebuild>,
    pub testimony: Testimony,
    /// By serial, how many of this host's honest validators began to check that block.
    pub checks: Vec<u16>,
    pub costs: Vec<Cost>,
    /// How much each counter in the metrics of this host's honest validators grew, in all.
    pub counters: BTreeMap<String, u64>,
    /// Requests after which a producer gave up its connection, for want of open files.
    pub rationed_requests: u64,
    /// One sample for each second.
    pub load: Vec<Load>,
    /// Validators that stopped by themselves, and the like.
    pub mishaps: Vec<String>,
    pub shortfall: Shortfall,
    /// Of the first epoch, if one was asked for.
    #[serde(default)]
    pub timeline: Option<Timeline>,
}

/// Where the drill itself fell short, so that the network is not to blame for what followed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Shortfall {
    /// Parts of the scenario that did not happen. The run cannot pass.
    pub unplayed: BTreeSet<String>,
    /// What can only have made the waits longer. The run still passes if they were short enough.
    pub handicaps: BTreeSet<String>,
}

/// What the drill chose to fit the machine.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Settings {
    pub hosts: usize,
    pub cores: usize,
    #[serde(rename = "pace_ms")]
    pub block_time_ms: u32,
    #[serde(rename = "patience_ms")]
    pub leader_timeout_ms: u32,
    pub retention_ms: u64,
    /// Threads of each validator for checks, and for its event loop.
    pub checkers: usize,
    pub threads: usize,
    /// Rounds of the toy chain's work that take a millisecond here.
    pub rounds_per_ms: u32,
    pub soundness_bits: u32,
    pub start_up_s: f64,
    /// The links that the drill imposed.
    pub network: Option<Links>,
    pub through: Option<Through>,
    pub hardware: Option<Hardware>,
    /// The genesis states whatever admits the load, however much that is.
    #[serde(default = "yes")]
    pub genesis_fitted: bool,
    /// What the genesis says that each validator has.
    #[serde(default)]
    pub machines: lattice_protocol::Machines,
}

fn yes() -> bool {
    true
}

impl Settings {
    /// The start-up time and the stated checkers are filled in once they are known.
    pub(crate) fn new(
        fitted: Fitted,
        hosts: usize,
        rounds_per_ms: u32,
        scenario: &Scenario,
    ) -> Self {
        Self {
            hosts,
            cores: fitted.cores,
            block_time_ms: fitted.block_time_ms,
            leader_timeout_ms: fitted.leader_timeout_ms,
            retention_ms: fitted.retention_ms,
            checkers: fitted.checkers,
            threads: fitted.threads,
            rounds_per_ms,
            soundness_bits: lattice_protocol::SOUNDNESS_BITS,
            start_up_s: 0.0,
            network: scenario.network,
            through: scenario.through,
            hardware: scenario.hardware,
            genesis_fitted: scenario.hardware.is_none(),
            machines: Default::default(),
        }
    }
}

/// How a block was meant to do harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Flaw {
    WrongHead,
    BadEncoding,
    TooLarge,
    TooCostly,
}

/// One block, as its producer knows it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sent {
    pub id: BlockId,
    pub chain: ChainName,
    /// The hash of its bundle.
    pub bundle: Digest,
    pub flaw: Option<Flaw>,
    pub due_ms: u64,
    /// When it was encoded and signed.
    pub ready_ms: u64,
    /// When a backer agreed to take it, and did not go back on that.
    pub accepted_ms: Option<u64>,
    /// When the producer held its saved certificate.
    pub saved_ms: Option<u64>,
    /// When the producer had verified its finality proof.
    pub final_ms: Option<u64>,
    /// That was a quick proof, so the relay chain had yet to rule on it.
    #[serde(default)]
    pub is_quick: bool,
    pub fetch: Option<Fetch>,
    /// Why it was last turned down.
    pub refusal: Option<String>,
}

impl Sent {
    /// How a record names a bundle's bytes.
    pub fn hash(bundle: &[u8]) -> Digest {
        Digest(*blake3::hash(bundle).as_bytes())
    }

    /// R3: from when its retention counts, given its last inclusion and the clock's start.
    /// [`NEVER`] while it is pending.
    pub fn retained_from_ms(&self, included: Option<&Included>, started_ms: u64) -> u64 {
        match included {
            Some(block) => block.end.map_or(NEVER, |end| end.1.saturating_sub(started_ms)),
            None => self.saved_ms.unwrap_or(NEVER),
        }
    }
}

/// A client's fetch of a final block while the scenario ran.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fetch {
    /// `None` if it never ended.
    pub took_ms: Option<u64>,
    pub bundle: Option<Digest>,
}

/// What the relay chain holds. See [`Ledger`](crate::audit::Ledger).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RelayFacts {
    /// Of the relay headers from height 1 on.
    pub digests: Vec<Digest>,
    /// The relay time and the encoded size of each of those relay blocks.
    pub sizes: Vec<(u64, u64)>,
    /// What they hold, by kind of entry.
    pub entries: BTreeMap<String, Amount>,
    /// The blocks of this host's chains, in the order of their inclusion.
    pub blocks: Vec<Included>,
    pub disabled: Vec<ValidatorIndex>,
    /// All who signed on the losing side of a dispute.
    pub losers: BTreeSet<ValidatorIndex>,
    /// Finality certificates, signatures and commitments that did not hold.
    pub defects: Vec<String>,
    /// The changes of validators that took effect.
    #[serde(default)]
    pub handovers: usize,
    /// The relay times at which each shortage began, and ended if it did.
    #[serde(default)]
    pub shortages: Vec<(u64, Option<u64>)>,
    /// Where each chain was when it came from the epoch before. That is checked as epochs are joined.
    #[serde(skip)]
    pub arrived: Vec<(ChainName, lattice_protocol::Tip)>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Amount {
    pub count: u64,
    pub bytes: u64,
}

/// One inclusion of a block, with the evidence that the relay chain held for it when it ended.
/// Its times are relay time, in milliseconds since 1970.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Included {
    pub header: Header,
    pub serial: Serial,
    /// How many its epoch has. Zero in a record from before epochs, where the scenario says it.
    #[serde(default)]
    pub validators: usize,
    /// Whether a producer of its chain signed it.
    pub signed: bool,
    /// Validators in good standing whose backings hold.
    pub backers: Vec<ValidatorIndex>,
    /// Signers of its saved certificate, or 0 if that does not hold.
    pub holders: usize,
    pub approvers: Vec<ValidatorIndex>,
    /// The tranche of each genuine approval.
    pub approvals: Vec<Level>,
    pub dispute: Option<DisputeFacts>,
    pub included_ms: u64,
    pub drawn_ms: Option<u64>,
    pub approved_ms: Option<u64>,
    /// What the relay chain made of it: final, invalid or orphaned.
    pub end: Option<(RulingKind, u64)>,
    /// The outcome of its trial, after a lapse.
    #[serde(default)]
    pub tried: Option<Verdict>,
    /// Whether, as it became final, it continued the number, id and head of its chain's last
    /// final block.
    pub continues: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DisputeFacts {
    pub opened_ms: u64,
    /// Validators with a genuine vote for that on the relay chain.
    pub valid: usize,
    pub invalid: usize,
    /// Whether the relay chain ruled that the block is valid.
    pub upheld: bool,
}

impl Included {
    pub fn ended_as(&self, kind: RulingKind) -> bool {
        self.end.is_some_and(|end| end.0 == kind)
    }

    pub fn is_disputed(&self) -> bool {
        self.end.is_none() && self.dispute.as_ref().is_some_and(|dispute| !dispute.upheld)
    }
}

/// One honest validator's log, seen from outside.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct View {
    pub validator: ValidatorIndex,
    /// Its newest relay header, every few seconds. Each commits to the whole log before it.
    pub headers: Vec<(u64, Digest)>,
    /// The height that it had to reach once the scenario was over, if it was sound then.
    pub owed_height: Option<u64>,
    /// At the end: whom it held to be disabled, and its last final block of this host's chains.
    pub disabled: Vec<ValidatorIndex>,
    pub finals: Vec<BlockId>,
}

/// A saved block, fetched again after the scenario.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rebuild {
    pub id: BlockId,
    /// The hash of the bytes that came back, or why none did.
    pub bundle: Result<Digest, String>,
    /// For an included block: whether these bytes pass R1 when the audit runs them.
    pub valid: Option<bool>,
    /// If the last answer was "expired" or "unknown": when a validator first could not give it.
    pub gone_ms: Option<u64>,
}

/// What validators were seen to sign. See [`Witness`](crate::audit::Witness).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Testimony {
    pub statements: u64,
    /// Tapes that were full or torn, and so end before the run does.
    pub short_tapes: usize,
    /// The first contradiction of each validator that made one.
    pub contradictions: Vec<(ValidatorIndex, String)>,
}

/// What one honest validator used while it ran, by the operating system's count.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cost {
    pub validator: ValidatorIndex,
    pub up_s: f64,
    pub cpu_s: f64,
    /// For how long its event loop was not waiting, by its own count, if that could be read.
    pub busy_s: Option<f64>,
    pub rss_mb_mean: f64,
    pub rss_mb_max: f64,
    pub bytes_out: u64,
}

/// Sums over the honest validators that run.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    pub running: u32,
    pub cores: f32,
    pub rss_mb: f32,
    pub mbit_s_out: f32,
    /// The drill itself, with its producers.
    pub drill_cores: f32,
}
