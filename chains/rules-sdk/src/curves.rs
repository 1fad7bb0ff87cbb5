//! Work on the curves P-256, BN254 and BLS12-381, which the validator does natively.
//!
//! Each operation takes and checks what Ethereum's precompile of that name does (EIP-196, 197, 2537,
//! 4844 and 7951), but without padding. So an element of BLS12-381's field has 48 bytes. Numbers are
//! big-endian, a point is `x` and then `y`, and zeros are the point at infinity.

use alloc::vec::Vec;

#[cfg(not(target_arch = "wasm32"))]
#[path = "curves_native.rs"]
mod native;

/// What to compute. A module that imports `curve` itself gives the number, counted from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// A hash, `r`, `s` and a key. It fails unless the signature is valid.
    P256Verify,
    /// The sum of two points of G1.
    Bn254Add,
    /// A point of G1 times a scalar.
    Bn254Mul,
    /// Points of G1 and G2 in turn. The output is 1 if the product of their pairings is one, or else 0.
    Bn254Pairing,
    /// The sum of two points, which need not be in the subgroup.
    BlsG1Add,
    /// The same in G2.
    BlsG2Add,
    /// The sum of points, each times the scalar that follows it.
    BlsG1Sum,
    /// The same in G2.
    BlsG2Sum,
    /// As [`Self::Bn254Pairing`].
    BlsPairing,
    /// The point that an element of the field maps to.
    BlsMapToG1,
    /// The same in G2.
    BlsMapToG2,
    /// `z`, `y`, a commitment and a proof, under Ethereum's setup. It fails unless the proof holds.
    KzgVerify,
}

impl Operation {
    /// All of them, by number.
    pub const ALL: [Self; 12] = [
        Self::P256Verify,
        Self::Bn254Add,
        Self::Bn254Mul,
        Self::Bn254Pairing,
        Self::BlsG1Add,
        Self::BlsG2Add,
        Self::BlsG1Sum,
        Self::BlsG2Sum,
        Self::BlsPairing,
        Self::BlsMapToG1,
        Self::BlsMapToG2,
        Self::KzgVerify,
    ];

    /// How long its output is.
    pub fn output_bytes(self) -> usize {
        match self {
            Self::P256Verify | Self::KzgVerify => 0,
            Self::Bn254Pairing | Self::BlsPairing => 1,
            Self::Bn254Add | Self::Bn254Mul => 64,
            Self::BlsG1Add | Self::BlsG1Sum | Self::BlsMapToG1 => 96,
            Self::BlsG2Add | Self::BlsG2Sum | Self::BlsMapToG2 => 192,
        }
    }
}

/// The output, unless the input has a wrong length or is invalid. In a module, over 512 KiB or 512 BN254 pairs trap.
pub fn compute(operation: Operation, input: &[u8]) -> Option<Vec<u8>> {
    #[cfg(not(target_arch = "wasm32"))]
    return native::compute(operation, input);
    #[cfg(target_arch = "wasm32")]
    {
        #[link(wasm_import_module = "lattice")]
        unsafe extern "C" {
            fn curve(operation: u32, input: *const u8, len: usize, output: *mut u8) -> u32;
        }
        let mut output = alloc::vec![0; operation.output_bytes()];
        // SAFETY: the host reads that slice, and writes as many bytes as the output has.
        let done =
            unsafe { curve(operation as u32, input.as_ptr(), input.len(), output.as_mut_ptr()) };
        (done == 1).then_some(output)
    }
}
