//! What work costs in fuel. These prices decide verdicts, so they are part of the protocol.
//!
//! An instruction costs 1 unless it is named here. A function and a turn of a loop each cost 1 more,
//! and a function also 1 for each eight locals that it clears.
//!
//! The prices aim at the worst that the work can take, as the two examples measure it.

use lattice_rules_sdk::curves::Operation;
use wasmparser::Operator;

/// The price of a host function.
#[derive(Clone, Copy)]
pub(crate) struct HostPrice {
    pub call: i64,
    /// For each byte of input.
    pub byte: i64,
}

pub(crate) const BLAKE3: HostPrice = HostPrice { call: 200, byte: 1 };
/// Priced for a processor without instructions for SHA-256.
pub(crate) const SHA256: HostPrice = HostPrice { call: 300, byte: 2 };
pub(crate) const KECCAK256: HostPrice = HostPrice { call: 400, byte: 2 };
pub(crate) const ED25519_VERIFY: HostPrice = HostPrice { call: 30_000, byte: 2 };
pub(crate) const SECP256K1_RECOVER: HostPrice = HostPrice { call: 30_000, byte: 0 };
pub(crate) const MAIL: HostPrice = HostPrice { call: 1000, byte: 1 };

pub(crate) fn curve(operation: Operation) -> HostPrice {
    use Operation::*;
    let (call, byte) = match operation {
        P256Verify => (45_000, 0),
        Bn254Add => (3_000, 0),
        Bn254Mul => (80_000, 0),
        Bn254Pairing => (400_000, 1_700),
        BlsG1Add => (3_000, 0),
        BlsG2Add => (4_000, 0),
        BlsG1Sum => (30_000, 650),
        BlsG2Sum => (60_000, 700),
        BlsPairing => (300_000, 750),
        BlsMapToG1 => (40_000, 0),
        BlsMapToG2 => (160_000, 0),
        KzgVerify => (950_000, 0),
    };
    HostPrice { call, byte }
}

/// What a load that [can hold up another](crate::chase) costs beyond an ordinary one.
pub(crate) const CHASED_LOAD: u64 = 44;
/// Compilers write none, so it serves tests as a way to spend fuel in no time.
pub(crate) const NOP: u8 = 44;

/// How many bytes or table elements a bulk instruction moves for one fuel. Growing has no such
/// price, since the limit on memory bounds it.
pub(crate) fn items_per_fuel(operator: &Operator<'_>) -> Option<u32> {
    use Operator::*;
    match operator {
        MemoryCopy { .. } | MemoryFill { .. } | MemoryInit { .. } => Some(8),
        TableCopy { .. } | TableFill { .. } | TableInit { .. } => Some(2),
        _ => None,
    }
}

pub(crate) fn of(operator: &Operator<'_>) -> u64 {
    macro_rules! price {
        ($fuel:tt: $($instruction:ident)*) => {
            if matches!(operator, $(Operator::$instruction { .. })|*) {
                return $fuel as u64;
            }
        };
    }
    price!(0: Drop Block Loop Else End Return Unreachable);
    price!(NOP: Nop);
    price!(4: I32Load I64Load F32Load F64Load I32Load8S I32Load8U I32Load16S I32Load16U I64Load8S
        I64Load8U I64Load16S I64Load16U I64Load32S I64Load32U I32Store I64Store F32Store F64Store
        I32Store8 I32Store16 I64Store8 I64Store16 I64Store32 V128Load V128Load8x8S V128Load8x8U
        V128Load16x4S V128Load16x4U V128Load32x2S V128Load32x2U V128Load8Splat V128Load16Splat
        V128Load32Splat V128Load64Splat V128Load32Zero V128Load64Zero V128Load8Lane V128Load16Lane
        V128Load32Lane V128Load64Lane V128Store V128Store8Lane V128Store16Lane V128Store32Lane
        V128Store64Lane);
    price!(8: Call BrTable);
    price!(16: CallIndirect TableGet TableSet I32DivS I32DivU I32RemS I32RemU I64DivS I64DivU
        I64RemS I64RemU);
    // The interpreter takes many steps for these, and for vectors goes lane by lane.
    price!(4: F32Ceil F32Floor F32Trunc F32Nearest F64Ceil F64Floor F64Trunc F64Nearest I64TruncF32U
        I64TruncF64U);
    price!(8: I8x16Shuffle I8x16ReplaceLane I16x8ReplaceLane I32x4ReplaceLane I64x2ReplaceLane
        F32x4ReplaceLane F64x2ReplaceLane I8x16Swizzle I8x16Eq I8x16Ne I8x16LtS I8x16LtU I8x16GtS
        I8x16GtU I8x16LeS I8x16LeU I8x16GeS I8x16GeU I16x8Eq I16x8Ne I16x8LtS I16x8LtU I16x8GtS
        I16x8GtU I16x8LeS I16x8LeU I16x8GeS I16x8GeU I32x4GtU I8x16Abs I8x16Neg I8x16Popcnt
        I8x16AllTrue I8x16Bitmask I8x16NarrowI16x8S I8x16NarrowI16x8U I8x16Shl I8x16ShrS I8x16ShrU
        I8x16AddSatS I8x16AddSatU I8x16SubSatS I8x16SubSatU I8x16MinS I8x16MinU I8x16MaxS I8x16MaxU
        I8x16AvgrU I16x8ExtAddPairwiseI8x16S I16x8ExtAddPairwiseI8x16U I16x8Abs I16x8Q15MulrSatS
        I16x8NarrowI32x4S I16x8NarrowI32x4U I16x8ExtendLowI8x16S I16x8ExtendHighI8x16S
        I16x8ExtendLowI8x16U I16x8ExtendHighI8x16U I16x8Shl I16x8ShrS I16x8ShrU I16x8AddSatS
        I16x8AddSatU I16x8SubSatS I16x8SubSatU I16x8Mul I16x8MinS I16x8MinU I16x8MaxS I16x8MaxU
        I16x8AvgrU I16x8ExtMulLowI8x16S I16x8ExtMulHighI8x16S I16x8ExtMulLowI8x16U
        I16x8ExtMulHighI8x16U I32x4DotI16x8S F32x4Ceil F32x4Floor F32x4Trunc F32x4Nearest F32x4Min
        F32x4Max F64x2Ceil F64x2Floor F64x2Trunc F64x2Nearest I32x4TruncSatF32x4S
        I32x4TruncSatF32x4U I32x4TruncSatF64x2SZero I32x4TruncSatF64x2UZero);
    // Some processors take over a hundred cycles for these when a number is subnormal.
    price!(32: F32DemoteF64 F64PromoteF32 F32Mul F64Mul F32Div F64Div F32Sqrt F64Sqrt);
    price!(64: F32x4DemoteF64x2Zero F64x2PromoteLowF32x4 F32x4Mul F64x2Mul F32x4Div F64x2Div
        F32x4Sqrt F64x2Sqrt);
    price!(32: MemoryCopy MemoryFill MemoryInit MemoryGrow DataDrop TableCopy TableFill TableInit
        TableGrow ElemDrop);
    1
}
