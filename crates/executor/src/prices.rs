//! What work costs in fuel. These prices decide verdicts, so they are part of the protocol.
//!
//! An instruction costs 1 unless it is named here; `drop`, `block`, `loop`, `else`, `end`, `return`
//! and `unreachable` are free. A function, a turn of a loop and an arm of an `if` each cost 1 more,
//! and pay as they begin for all of their instructions that are in no inner loop or arm, even for
//! those that a branch then skips. A call also costs 1 for each eight locals that it clears.
//!
//! The prices aim at the worst that the work can take, as the two examples measure it.

use wasmi::{CustomFuelCosts, OperatorCost};

/// The price of a host function.
#[derive(Clone, Copy)]
pub(crate) struct HostPrice {
    pub call: u64,
    /// For each byte of input.
    pub byte: u64,
}

pub(crate) const BLAKE3: HostPrice = HostPrice { call: 200, byte: 1 };
/// Priced for a processor without instructions for SHA-256.
pub(crate) const SHA256: HostPrice = HostPrice { call: 300, byte: 2 };
pub(crate) const KECCAK256: HostPrice = HostPrice { call: 400, byte: 2 };
pub(crate) const ED25519_VERIFY: HostPrice = HostPrice { call: 30_000, byte: 2 };
pub(crate) const SECP256K1_RECOVER: HostPrice = HostPrice { call: 30_000, byte: 0 };

/// For filling, copying and growing memories and tables. Translating is done before any run.
pub(crate) const BULK: CustomFuelCosts = CustomFuelCosts {
    bytes_copied_per_fuel: 8,
    fuel_per_bytes_translated: 0,
    fuel_per_bytes_validated: 0,
};

pub(crate) fn instructions() -> OperatorCost {
    let mut table = OperatorCost::default();
    macro_rules! price {
        ($fuel:literal: $($instruction:ident)*) => { $(table.$instruction = $fuel;)* };
    }
    // `rewrite` puts one before each load that can hold up another, which so costs 48.
    price!(44: nop);
    price!(4: i32_load i64_load f32_load f64_load i32_load8_s i32_load8_u i32_load16_s i32_load16_u
        i64_load8_s i64_load8_u i64_load16_s i64_load16_u i64_load32_s i64_load32_u
        i32_store i64_store f32_store f64_store i32_store8 i32_store16 i64_store8 i64_store16
        i64_store32 v128_load v128_load8x8_s v128_load8x8_u v128_load16x4_s v128_load16x4_u
        v128_load32x2_s v128_load32x2_u v128_load8_splat v128_load16_splat v128_load32_splat
        v128_load64_splat v128_load32_zero v128_load64_zero v128_load8_lane v128_load16_lane
        v128_load32_lane v128_load64_lane v128_store v128_store8_lane v128_store16_lane
        v128_store32_lane v128_store64_lane);
    price!(8: call br_table);
    price!(16: call_indirect table_get table_set
        i32_div_s i32_div_u i32_rem_s i32_rem_u i64_div_s i64_div_u i64_rem_s i64_rem_u);
    // The interpreter takes many steps for these, and for vectors goes lane by lane.
    price!(4: f32_ceil f32_floor f32_trunc f32_nearest f64_ceil f64_floor f64_trunc f64_nearest
        i64_trunc_f32_u i64_trunc_f64_u);
    price!(8: i8x16_shuffle i8x16_replace_lane i16x8_replace_lane i32x4_replace_lane
        i64x2_replace_lane f32x4_replace_lane f64x2_replace_lane i8x16_swizzle i8x16_eq i8x16_ne
        i8x16_lt_s i8x16_lt_u i8x16_gt_s i8x16_gt_u i8x16_le_s i8x16_le_u i8x16_ge_s i8x16_ge_u
        i16x8_eq i16x8_ne i16x8_lt_s i16x8_lt_u i16x8_gt_s i16x8_gt_u i16x8_le_s i16x8_le_u
        i16x8_ge_s i16x8_ge_u i32x4_gt_u i8x16_abs i8x16_neg i8x16_popcnt i8x16_all_true
        i8x16_bitmask i8x16_narrow_i16x8_s i8x16_narrow_i16x8_u i8x16_shl i8x16_shr_s i8x16_shr_u
        i8x16_add_sat_s i8x16_add_sat_u i8x16_sub_sat_s i8x16_sub_sat_u i8x16_min_s i8x16_min_u
        i8x16_max_s i8x16_max_u i8x16_avgr_u i16x8_ext_add_pairwise_i8x16_s
        i16x8_ext_add_pairwise_i8x16_u i16x8_abs i16x8_q15_mulr_sat_s i16x8_narrow_i32x4_s
        i16x8_narrow_i32x4_u i16x8_extend_low_i8x16_s i16x8_extend_high_i8x16_s
        i16x8_extend_low_i8x16_u i16x8_extend_high_i8x16_u i16x8_shl i16x8_shr_s i16x8_shr_u
        i16x8_add_sat_s i16x8_add_sat_u i16x8_sub_sat_s i16x8_sub_sat_u i16x8_mul i16x8_min_s
        i16x8_min_u i16x8_max_s i16x8_max_u i16x8_avgr_u i16x8_ext_mul_low_i8x16_s
        i16x8_ext_mul_high_i8x16_s i16x8_ext_mul_low_i8x16_u i16x8_ext_mul_high_i8x16_u
        i32x4_dot_i16x8_s f32x4_ceil f32x4_floor f32x4_trunc f32x4_nearest f32x4_min f32x4_max
        f64x2_ceil f64x2_floor f64x2_trunc f64x2_nearest i32x4_trunc_sat_f32x4_s
        i32x4_trunc_sat_f32x4_u i32x4_trunc_sat_f64x2_szero i32x4_trunc_sat_f64x2_uzero);
    // Some processors take over a hundred cycles for these when a number is subnormal.
    price!(32: f32_demote_f64 f64_promote_f32 f32_mul f64_mul f32_div f64_div f32_sqrt f64_sqrt);
    price!(64: f32x4_demote_f64x2_zero f64x2_promote_low_f32x4 f32x4_mul f64x2_mul
        f32x4_div f64x2_div f32x4_sqrt f64x2_sqrt);
    price!(32: memory_copy memory_fill memory_init memory_grow data_drop
        table_copy table_fill table_init table_grow elem_drop);
    table
}
