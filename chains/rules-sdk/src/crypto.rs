//! Hashes and signatures, which the validator computes natively. `native.rs`
//! defines each exactly. An input of more than 12 MiB traps.

mod host {
    // SAFETY: the host reads and writes only the bytes that these references name.
    #[link(wasm_import_module = "lattice")]
    unsafe extern "C" {
        pub fn blake3(input: *const u8, len: usize, output: &mut [u8; 32]);
        pub fn sha256(input: *const u8, len: usize, output: &mut [u8; 32]);
        pub fn keccak256(input: *const u8, len: usize, output: &mut [u8; 32]);
        pub fn ed25519_verify(
            key: &[u8; 32],
            signature: &[u8; 64],
            message: *const u8,
            len: usize,
        ) -> u32;
        pub safe fn secp256k1_recover(
            hash: &[u8; 32],
            signature: &[u8; 65],
            key: &mut [u8; 64],
        ) -> u32;
    }
}

fn hash(function: unsafe extern "C" fn(*const u8, usize, &mut [u8; 32]), input: &[u8]) -> [u8; 32] {
    let mut output = [0; 32];
    // SAFETY: the place and the length are those of one slice.
    unsafe { function(input.as_ptr(), input.len(), &mut output) };
    output
}

/// BLAKE3, unkeyed.
#[inline]
pub fn blake3(input: &[u8]) -> [u8; 32] {
    hash(host::blake3, input)
}

/// SHA-256.
#[inline]
pub fn sha256(input: &[u8]) -> [u8; 32] {
    hash(host::sha256, input)
}

/// Keccak-256, as Ethereum uses it.
#[inline]
pub fn keccak256(input: &[u8]) -> [u8; 32] {
    hash(host::keccak256, input)
}

/// Whether an Ed25519 signature is valid by the strict rule.
#[inline]
pub fn ed25519_verify(key: &[u8; 32], signature: &[u8; 64], message: &[u8]) -> bool {
    // SAFETY: the place and the length are those of one slice.
    unsafe { host::ed25519_verify(key, signature, message.as_ptr(), message.len()) == 1 }
}

/// The key, as `x` and `y`, that made an ECDSA signature: `r`, `s` and a recovery id from 0 to 3.
#[inline]
pub fn secp256k1_recover(hash: &[u8; 32], signature: &[u8; 65]) -> Option<[u8; 64]> {
    let mut key = [0; 64];
    (host::secp256k1_recover(hash, signature, &mut key) == 1).then_some(key)
}
