//! What each instruction costs in fuel. This table decides verdicts, so it is part of the protocol.
//!
//! An instruction costs 1 unless it is named here; `nop`, `drop`, `block`, `loop`, `else`, `end`,
//! `return` and `unreachable` are free. Bulk instructions also cost 1 for each byte.

use wasmtime::OperatorCost;

pub(crate) fn table() -> OperatorCost {
    let mut table = OperatorCost::new();
    macro_rules! price {
        ($fuel:literal: $($instruction:ident)*) => { $(table.$instruction = $fuel;)* };
    }
    // An access may miss the cache. No flat price covers that without crippling honest code, so
    // validators also share their CPU between chains in slices.
    price!(4: I32Load I64Load F32Load F64Load I32Load8S I32Load8U I32Load16S I32Load16U
        I64Load8S I64Load8U I64Load16S I64Load16U I64Load32S I64Load32U
        I32Store I64Store F32Store F64Store I32Store8 I32Store16 I64Store8 I64Store16 I64Store32
        V128Load V128Load8x8S V128Load8x8U V128Load16x4S V128Load16x4U V128Load32x2S
        V128Load32x2U V128Load8Splat V128Load16Splat V128Load32Splat V128Load64Splat
        V128Load32Zero V128Load64Zero V128Load8Lane V128Load16Lane V128Load32Lane V128Load64Lane
        V128Store V128Store8Lane V128Store16Lane V128Store32Lane V128Store64Lane);
    price!(8: Call BrTable);
    price!(16: CallIndirect TableGet TableSet
        I32DivS I32DivU I32RemS I32RemU I64DivS I64DivU I64RemS I64RemU
        F32Div F64Div F32Sqrt F64Sqrt F32x4Div F64x2Div F32x4Sqrt F64x2Sqrt);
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
