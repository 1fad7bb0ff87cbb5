//! Memory and tables grow by the limits alone, never by what this machine has to spare (R1).

use wasmi::ResourceLimiter;
use wasmi::errors::{LimiterError, MemoryError, TableError};

use crate::caps::TABLE_ELEMENTS;

type Result<T> = std::result::Result<T, LimiterError>;

pub(crate) struct Growth {
    memory_bytes: u64,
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
    fn memory_grow_failed(&mut self, error: &MemoryError) -> Result<()> {
        match error {
            // The run pauses, and tries again in its next slice.
            MemoryError::OutOfFuel { .. } => Ok(()),
            _ => Err(LimiterError::ResourceLimiterDeniedAllocation),
        }
    }

    fn table_growing(&mut self, _: usize, desired: usize, max: Option<usize>) -> Result<bool> {
        Ok(TABLE_ELEMENTS.check(desired).is_ok() && max.is_none_or(|max| desired <= max))
    }

    fn table_grow_failed(&mut self, error: &TableError) -> Result<()> {
        match error {
            TableError::OutOfFuel { .. } => Ok(()),
            _ => Err(LimiterError::ResourceLimiterDeniedAllocation),
        }
    }

    // Admission has bounded these three.
    fn instances(&self) -> usize {
        usize::MAX
    }

    fn tables(&self) -> usize {
        usize::MAX
    }

    fn memories(&self) -> usize {
        usize::MAX
    }
}
