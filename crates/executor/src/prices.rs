//! What each instruction costs in fuel. This table decides verdicts, so it is part of the protocol.
//!
//! An instruction costs 1 unless it is named here; `drop`, `block`, `else`, `end`, `return` and
//! `unreachable` are free. Bulk instructions also cost 1 for each byte. The prices aim at the worst
//! that an instruction can take, as `examples/fuel.rs` measures it.

use wasmtime::OperatorCost;

/// A surcharge is a `nop` that [`instrument`](crate::instrument) adds. A load that can hold up
/// another (see [`chase`](crate::chase)) gets this many, and so costs 48.
pub(crate) const CHASE_SURCHARGES: u32 = 11;
/// A call or a branch gets one surcharge for each this many values that it takes and gives.
pub(crate) const VALUES_PER_SURCHARGE: u32 = 8;

pub(crate) fn table() -> OperatorCost {
    let mut table = OperatorCost::new();
    macro_rules! price {
        ($fuel:literal: $($instruction:ident)*) => { $(table.$instruction = $fuel;)* };
    }
    // Entering a loop looks at the fuel, which is work too.
    price!(1: Loop);
    price!(4: Nop);
    price!(4: I32Load I64Load F32Load F64Load I32Load8S I32Load8U I32Load16S I32Load16U
        I64Load8S I64Load8U I64Load16S I64Load16U I64Load32S I64Load32U
        I32Store I64Store F32Store F64Store I32Store8 I32Store16 I64Store8 I64Store16 I64Store32
        V128Load V128Load8x8S V128Load8x8U V128Load16x4S V128Load16x4U V128Load32x2S
        V128Load32x2U V128Load8Splat V128Load16Splat V128Load32Splat V128Load64Splat
        V128Load32Zero V128Load64Zero V128Load8Lane V128Load16Lane V128Load32Lane V128Load64Lane
        V128Store V128Store8Lane V128Store16Lane V128Store32Lane V128Store64Lane);
    price!(8: Call BrTable);
    // Each result is also tested for NaN, and some of these become a dozen instructions.
    price!(8: F32Add F64Add F32Sub F64Sub F32x4Add F64x2Add F32x4Sub F64x2Sub
        F32Min F64Min F32Max F64Max F32x4Min F64x2Min F32x4Max F64x2Max
        F32Ceil F64Ceil F32Floor F64Floor F32Trunc F64Trunc F32Nearest F64Nearest
        F32x4Ceil F64x2Ceil F32x4Floor F64x2Floor F32x4Trunc F64x2Trunc F32x4Nearest F64x2Nearest
        I32TruncF32S I32TruncF32U I32TruncF64S I32TruncF64U
        I64TruncF32S I64TruncF32U I64TruncF64S I64TruncF64U
        I32TruncSatF32S I32TruncSatF32U I32TruncSatF64S I32TruncSatF64U
        I64TruncSatF32S I64TruncSatF32U I64TruncSatF64S I64TruncSatF64U
        I32x4TruncSatF32x4S I32x4TruncSatF32x4U I32x4TruncSatF64x2SZero I32x4TruncSatF64x2UZero
        F32ConvertI64U F64ConvertI64U F32x4ConvertI32x4U);
    // Some processors take over a hundred cycles for these when a number is subnormal.
    price!(32: F32DemoteF64 F64PromoteF32 F32x4DemoteF64x2Zero F64x2PromoteLowF32x4);
    price!(32: F32Mul F64Mul F32x4Mul F64x2Mul
        F32Div F64Div F32Sqrt F64Sqrt F32x4Div F64x2Div F32x4Sqrt F64x2Sqrt);
    price!(16: CallIndirect TableGet TableSet
        I32DivS I32DivU I32RemS I32RemU I64DivS I64DivU I64RemS I64RemU);
    // These may leave the compiled code for the runtime.
    price!(32: MemoryCopy MemoryFill MemoryInit DataDrop);
    price!(255: MemoryGrow TableGrow TableCopy TableFill TableInit ElemDrop RefFunc);
    table.variable.memory_grow_per_page = 255;
    table.variable.table_copy_per_element = 16;
    table.variable.table_fill_per_element = 16;
    table.variable.table_init_per_element = 16;
    table.variable.table_grow_per_element = 16;
    table
}
