//! All the tuning, in one place. None of it is in the replicated state.

/// Validators run with the default. Tests change it, to show that each mechanism is needed.
#[derive(Clone, Debug)]
pub struct Config {
    // Leaders and votes.

    // Relay blocks and their entries.
    /// How many coming leaders are sent each entry. With two, it is in time for the next block even
    /// when it just misses this one.
    pub entry_leaders: usize,
    /// A sender pushes one leader about this much, and only names the rest.
    pub entry_push_bytes: usize,
    /// A leader sends its block to everybody itself, which saves a hop, if that takes no more.
    pub direct_block_bytes: usize,
    /// A larger block travels in pieces, which spare the links but make many more messages.
    /// Relayers pass on no whole block above their own value.
    pub whole_block_bytes: usize,
    /// However many large blocks fail, a leader still proposes this much.
    pub least_block_bytes: usize,
    /// How long a pushed block may lag behind its digest, and the time between rounds of pulling.
    pub pull_ms: u64,
    /// How many peers one round asks for a block.
    pub pull_peers: usize,

    // Admission.

    // Distributing and fetching chunks.

    // Approval.

    // Disputes.
    /// The share of the validators that checks a disputed block at once. With the block's approvers,
    /// they make `faulty + 1` even if a third never vote.
    pub first_participants_percent: u64,
    /// In a small network waiting saves little, so at least this many check at once.
    pub first_participants_least: u64,
    /// The share that joins in each later round, and the time between rounds.
    pub later_participants_percent: u64,
    pub participation_round_ms: u64,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            // Leaders and votes.

            // Relay blocks and their entries.
            entry_leaders: 2,
            entry_push_bytes: 128 << 10,
            direct_block_bytes: 2 << 20,
            whole_block_bytes: 96 << 10,
            least_block_bytes: 256 << 10,
            pull_ms: 200,
            pull_peers: 6,

            // Admission.

            // Distributing and fetching chunks.

            // Approval.

            // Disputes.
            first_participants_percent: 44,
            first_participants_least: 32,
            later_participants_percent: 8,
            participation_round_ms: 2000,
        }
    }
}
