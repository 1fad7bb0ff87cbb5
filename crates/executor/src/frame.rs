//! What one function costs: in stack when it is called, and in work for the compiler.
//!
//! Both are counted from the module's text alone, so that every machine agrees.

use wasmparser::{BinaryReaderError, FuncValidator, FunctionBody, Operator, ValidatorResources};

/// The slots that the frames of all unfinished calls may take together.
pub(crate) const STACK_SLOTS: u32 = 1 << 20;

/// A slot takes at most 16 bytes, and this is twice that. Only pages in use are ever backed.
pub(crate) const NATIVE_STACK_BYTES: usize = STACK_SLOTS as usize * 32;

/// The return address, saved registers and alignment.
const SLOTS_PER_CALL: u64 = 16;

/// One function's measurements.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Frame {
    /// Parameters and declared locals.
    pub locals: u32,
    /// Whether it calls anything.
    pub calls: bool,
    instructions: u64,
    computed_values: u64,
    /// Places where the compiled code splits or joins.
    branches: u64,
    tallest_operand_stack: u64,
}

impl Frame {
    /// Validates a function, and measures it on the way.
    pub fn measure(
        validator: &mut FuncValidator<ValidatorResources>,
        body: &FunctionBody<'_>,
    ) -> Result<Self, BinaryReaderError> {
        validator.read_locals(&mut body.get_binary_reader())?;
        let mut frame = Self { locals: validator.len_locals(), ..Self::default() };
        let mut reader = body.get_operators_reader()?;
        while !reader.eof() {
            let (operator, offset) = reader.read_with_offset()?;
            validator.op(offset, &operator)?;
            frame.count(&operator);
            let height = u64::from(validator.operand_stack_height());
            frame.tallest_operand_stack = frame.tallest_operand_stack.max(height);
        }
        reader.finish()?;
        Ok(frame)
    }

    fn count(&mut self, operator: &Operator<'_>) {
        use Operator::*;
        self.instructions += 1;
        match operator {
            LocalGet { .. } | LocalSet { .. } | LocalTee { .. } | Drop | Nop | End => {}
            I32Const { .. } | I64Const { .. } | Return | Unreachable => {}
            Block { .. } | Br { .. } | BrIf { .. } | Else => self.branches += 1,
            If { .. } => self.branches += 2,
            Loop { .. } => self.branches += 4,
            BrTable { targets } => self.branches += 1 + u64::from(targets.len()),
            Call { .. } | CallIndirect { .. } => {
                self.calls = true;
                self.computed_values += 1;
                self.branches += if matches!(operator, Call { .. }) { 0 } else { 4 };
            }
            MemoryCopy { .. } | MemoryFill { .. } | MemoryInit { .. } | MemoryGrow { .. } => {
                self.branches += 4;
            }
            TableGet { .. } | TableSet { .. } => self.branches += 4,
            TableCopy { .. } | TableFill { .. } | TableInit { .. } | TableGrow { .. } => {
                self.branches += 16;
            }
            _ => self.computed_values += 1,
        }
    }

    /// An upper bound on the native frame. Locals and operands alone are not one: an optimiser
    /// may keep any value that it has computed, to save computing it again.
    pub fn slots(&self) -> u64 {
        SLOTS_PER_CALL + self.variables() + self.computed_values
    }

    /// An estimate of the compiler's work.
    pub fn compile_cost(&self) -> u64 {
        let size = self.instructions + 4 * self.branches;
        64 + size + self.variables() * (1 + self.branches) / 16
    }

    fn variables(&self) -> u64 {
        u64::from(self.locals) + self.tallest_operand_stack
    }
}
