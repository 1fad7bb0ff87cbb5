//! Memory and tables grow by the limits alone, never by what this machine has to spare (R1).

use crate::caps::TABLE_ELEMENTS;
use crate::{Invalid, Limits, engine::Stop};

/// Decides on growth. If what it allowed then fails, the engine must end the run in a fault.
/// Answering -1 would let the module see this machine's trouble, and reach a verdict of its own.
pub struct Growth {
    memory_bytes: u64,
    /// Whether the chain's limit, and not the module's own, has kept its memory from growing.
    pub(crate) refused_memory: bool,
}

impl Growth {
    /// For one run.
    pub fn new(limits: Limits) -> Self {
        Self { memory_bytes: limits.memory_bytes, refused_memory: false }
    }

    /// Whether the memory may have so many bytes, where the module itself allows `most`.
    pub fn allows_memory(&mut self, bytes: usize, most: Option<usize>) -> bool {
        let is_possible = bytes <= most.unwrap_or(1 << 32);
        let is_allowed = bytes as u64 <= self.memory_bytes;
        self.refused_memory |= is_possible && !is_allowed;
        is_possible && is_allowed
    }

    /// Why no instance could be made. A module may begin with more memory than a part's share.
    pub fn explain(&self, failure: Stop) -> Stop {
        if self.refused_memory { Invalid::Memory.into() } else { failure }
    }

    /// Whether a table may have so many elements, where the module itself allows `most`.
    pub fn allows_table(&self, elements: usize, most: Option<usize>) -> bool {
        TABLE_ELEMENTS.check(elements).is_ok() && most.is_none_or(|most| elements <= most)
    }
}
