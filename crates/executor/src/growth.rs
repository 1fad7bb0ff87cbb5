//! Memory and tables grow by the limits alone, never by what this machine has to spare (R1).

use wasmtime::{Error, ResourceLimiter, Result};

pub(crate) const MAX_TABLE_ELEMENTS: u64 = 4_096;

pub(crate) struct Growth {
    pub memory_bytes: u64,
    /// Whether the module has asked for more memory than its limit.
    pub refused_memory: bool,
}

impl Growth {
    pub fn new(memory_bytes: u64) -> Self {
        Self { memory_bytes, refused_memory: false }
    }
}

impl ResourceLimiter for Growth {
    fn memory_growing(&mut self, _: usize, desired: usize, max: Option<usize>) -> Result<bool> {
        let over_limit = desired as u64 > self.memory_bytes;
        self.refused_memory |= over_limit;
        Ok(!over_limit && max.is_none_or(|max| desired <= max))
    }

    /// Growth that was allowed has failed. Answering -1 would let the module see this machine's
    /// trouble and reach a verdict of its own, so the run ends in a fault.
    fn memory_grow_failed(&mut self, error: Error) -> Result<()> {
        Err(error)
    }

    fn table_growing(&mut self, _: usize, desired: usize, max: Option<usize>) -> Result<bool> {
        Ok(desired as u64 <= MAX_TABLE_ELEMENTS && max.is_none_or(|max| desired <= max))
    }

    fn table_grow_failed(&mut self, error: Error) -> Result<()> {
        Err(error)
    }
}
