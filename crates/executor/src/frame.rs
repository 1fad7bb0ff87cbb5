//! What one function costs: in stack when it is called, and in work for the compiler.
//!
//! Both are counted from the module's text alone, so that every machine agrees.

use wasmparser::{BinaryReaderError, FuncValidator, FunctionBody, Operator, ValidatorResources};

use crate::chase::{Flows, Instruction, is_load};
use crate::prices::VALUES_PER_SURCHARGE;

/// The slots that the frames of all unfinished calls may take together.
pub(crate) const STACK_SLOTS: u32 = 1 << 20;

/// A slot takes at most 16 bytes, and this is twice that. Only pages in use are ever backed.
pub(crate) const NATIVE_STACK_BYTES: usize = STACK_SLOTS as usize * 32;

/// The return address, saved registers and alignment.
const SLOTS_PER_CALL: u64 = 16;

/// Keeps the sums far from overflow. Such nesting is unaffordable long before this.
const MAX_COUNTED_DEPTH: usize = 1_000;

/// The compiler's work for each value that a signature, a call or a branch carries.
pub(crate) const WORK_PER_VALUE: u64 = 4;
/// The work of a call or a branch already allows for this many.
const FREE_VALUES: u32 = 3;

/// One function's measurements.
#[derive(Debug, Default)]
pub(crate) struct Frame {
    /// Parameters and declared locals.
    pub locals: u32,
    /// Whether it calls anything.
    pub calls: bool,
    /// The offsets of calls and branches that move many values, each with its surcharges.
    pub wide: Vec<(usize, u32)>,
    work: u64,
    open_loops: Vec<u32>,
    computed_values: u64,
    /// Places where the compiled code splits or joins.
    branches: u64,
    tallest_operand_stack: u64,
}

impl Frame {
    /// Validates a function, and measures it on the way. Only compiling needs `flows`.
    pub fn measure(
        validator: &mut FuncValidator<ValidatorResources>,
        body: &FunctionBody<'_>,
        mut flows: Option<&mut Flows>,
    ) -> Result<Self, BinaryReaderError> {
        let parameters = validator.len_locals();
        if let Some(flows) = &mut flows {
            flows.enter(validator.index(), parameters);
        }
        validator.read_locals(&mut body.get_binary_reader())?;
        let mut frame = Self { locals: validator.len_locals(), ..Self::default() };
        frame.work += u64::from(parameters) * WORK_PER_VALUE;
        let mut reader = body.get_operators_reader()?;
        while !reader.eof() {
            let (operator, offset) = reader.read_with_offset()?;
            let (taken, given) = operator.operator_arity(&*validator).unwrap_or_default();
            let code = &body.as_bytes()[offset - body.range().start..];
            frame.count(&operator, code[0], taken + given);
            // It will be refused anyway, and validating one wide `br_table` can take seconds.
            if frame.work > crate::admit::MAX_FUNCTION_COST {
                return Ok(frame);
            }
            validator.op(offset, &operator)?;
            frame.surcharge(&operator, offset, taken + given);
            if let Some(flows) = &mut flows {
                let (operator, ends_function) = (&operator, reader.eof());
                let at = Instruction { operator, offset, is_load: is_load(code), ends_function };
                flows.follow(&at, taken as usize, validator.operand_stack_height() as usize);
            }
            frame.nest(&operator, validator.control_stack_height());
            let height = u64::from(validator.operand_stack_height());
            frame.tallest_operand_stack = frame.tallest_operand_stack.max(height);
        }
        reader.finish()?;
        Ok(frame)
    }

    /// `moved` is how many operands it takes and gives.
    fn count(&mut self, operator: &Operator<'_>, opcode: u8, moved: u32) {
        use Operator::*;
        // The work of compiling it, the branches that it becomes, and the values that it computes.
        let (work, branches, values) = match operator {
            LocalGet { .. } | LocalSet { .. } | LocalTee { .. } | Drop | Nop | End => (1, 0, 0),
            I32Const { .. } | I64Const { .. } => (1, 0, 0),
            Return | Unreachable => (8, 0, 0),
            Block { .. } | Br { .. } | BrIf { .. } | Else => (12, 1, 0),
            If { .. } => (24, 2, 0),
            Loop { .. } => (64, 8, 0),
            BrTable { targets } => {
                let targets = 1 + u64::from(targets.len());
                (8 + 4 * targets, targets, 0)
            }
            Call { .. } => (16, 1, 1),
            CallIndirect { .. } | TableGet { .. } | TableSet { .. } => (96, 4, 1),
            MemoryCopy { .. } | MemoryFill { .. } | MemoryInit { .. } | MemoryGrow { .. } => {
                (96, 4, 0)
            }
            TableCopy { .. } | TableFill { .. } | TableInit { .. } | TableGrow { .. } => {
                (320, 16, 0)
            }
            _ => match opcode {
                // Globals, loads and stores, and integer division.
                0x23..=0x3e | 0x6d..=0x70 | 0x7f..=0x82 => (5, 0, 1),
                // Other integer arithmetic, and `select`.
                0x1b | 0x45..=0x5a | 0x67..=0x8a | 0xa7 | 0xac | 0xad | 0xc0..=0xc4 => (3, 0, 1),
                // Floats and vectors, whose NaNs have to be made canonical, and the rest.
                _ => (24, 0, 1),
            },
        };
        // Each value that a call or a branch carries is an instruction to the compiler, on each
        // way.
        let ways = match operator {
            BrTable { .. } => branches,
            _ => u64::from(carries_values(operator)),
        };
        let carried = ways * u64::from(moved.saturating_sub(FREE_VALUES));
        let work = work + carried * WORK_PER_VALUE;
        // The optimiser goes over a loop's body again for each loop around it.
        let depth = self.open_loops.len().min(MAX_COUNTED_DEPTH) as u64;
        self.work += work + work * depth * depth / 64;
        self.branches += branches;
        self.computed_values += values + carried;
        self.calls |= matches!(operator, Call { .. } | CallIndirect { .. });
    }

    fn surcharge(&mut self, operator: &Operator<'_>, offset: usize, moved: u32) {
        if carries_values(operator) && moved >= VALUES_PER_SURCHARGE {
            self.wide.push((offset, moved / VALUES_PER_SURCHARGE));
        }
    }

    /// Follows how deeply loops are nested, given the height of the control stack.
    fn nest(&mut self, operator: &Operator<'_>, height: u32) {
        if matches!(operator, Operator::Loop { .. }) {
            self.open_loops.push(height);
        }
        self.open_loops.pop_if(|opened_at| *opened_at > height);
    }

    /// An upper bound on the native frame. Locals and operands alone are not one: an optimiser
    /// may keep any value that it has computed, to save computing it again.
    pub fn slots(&self) -> u64 {
        SLOTS_PER_CALL + self.variables() + self.computed_values
    }

    /// An estimate of the compiler's work. The weights come from `examples/costs.rs`, and make a
    /// unit about a microsecond for the worst shapes that it tries.
    pub fn compile_cost(&self) -> u64 {
        // Some passes are quadratic. This also keeps `br_table` within the compiler's own limit.
        let tangle = (self.branches.saturating_mul(self.branches) / 128)
            + self.variables() * (1 + self.branches) / 16;
        64 + self.variables() + self.work + tangle
    }

    fn variables(&self) -> u64 {
        u64::from(self.locals) + self.tallest_operand_stack
    }
}

fn carries_values(operator: &Operator<'_>) -> bool {
    use Operator::*;
    matches!(operator, Call { .. } | CallIndirect { .. } | Return)
        || matches!(operator, Br { .. } | BrIf { .. } | BrTable { .. })
        || matches!(operator, Block { .. } | Loop { .. } | If { .. } | Else | End)
}
