//! The functions that a module may import. Each is paid for before it does any work.

mod mail;

pub use mail::uses_mail;

use crate::mail::Desk;
use crate::prices::{self, HostPrice};
use crate::{Invalid, Trap, crypto};
use lattice_rules_sdk::curves::{self, Operation};

/// The module that they are imported from.
pub const HOST_MODULE: &str = "lattice";
/// A longer input traps. The largest bundle fits.
const MAX_INPUT_BYTES: u32 = 12 << 20;
/// Nothing interrupts a call, and this much takes a second or two. Ethereum's largest call fits.
const MAX_CURVE_INPUT_BYTES: u32 = 512 << 10;
/// The library holds 21 kB for each pair of 192 bytes, beside the module's memory. Ethereum's largest call has 491.
const MAX_BN254_PAIRING_BYTES: u32 = 512 * 192;
/// A reason goes into logs and answers, so the rest is cut off.
const MAX_REASON_BYTES: u32 = 200;
const OUTSIDE: Invalid = Invalid::Trap(Trap::Memory);

/// A function whose parameters and results are all `i32`.
pub struct HostFunction {
    /// The name that it is imported by.
    pub name: &'static str,
    /// How many parameters and results it has.
    pub arity: (usize, usize),
    work: fn(&mut Call<'_>, [u32; 4]) -> Result<u32, Invalid>,
}

/// All of them. `chains/README.md` describes each.
pub static HOST_FUNCTIONS: [HostFunction; 11] = [
    HostFunction {
        name: "blake3",
        arity: (3, 0),
        work: |call, arguments| hash(call, arguments, crypto::blake3, prices::BLAKE3),
    },
    HostFunction {
        name: "sha256",
        arity: (3, 0),
        work: |call, arguments| hash(call, arguments, crypto::sha256, prices::SHA256),
    },
    HostFunction {
        name: "keccak256",
        arity: (3, 0),
        work: |call, arguments| hash(call, arguments, crypto::keccak256, prices::KECCAK256),
    },
    HostFunction { name: "ed25519_verify", arity: (4, 1), work: ed25519_verify },
    HostFunction { name: "secp256k1_recover", arity: (3, 1), work: secp256k1_recover },
    HostFunction { name: "curve", arity: (4, 1), work: curve },
    HostFunction { name: "reject", arity: (2, 0), work: reject },
    mail::SEND,
    mail::RECEIVE,
    mail::NOW,
    mail::SKIP,
];

impl HostFunction {
    /// Takes its price from `fuel`, and works on the module's memory. Spare arguments are ignored.
    ///
    /// # Errors
    /// If the call makes the block invalid.
    pub fn call(
        &self,
        memory: &mut [u8],
        fuel: &mut i64,
        desk: Option<&mut Desk>,
        arguments: [u32; 4],
    ) -> Result<u32, Invalid> {
        (self.work)(&mut Call { memory, fuel, desk }, arguments)
    }
}

struct Call<'a> {
    memory: &'a mut [u8],
    fuel: &'a mut i64,
    desk: Option<&'a mut Desk>,
}

impl Call<'_> {
    /// Takes the fuel for an input of `len` bytes, and only then gives the memory to work on.
    fn pay(&mut self, price: HostPrice, len: u32) -> Result<&mut [u8], Invalid> {
        if len > MAX_INPUT_BYTES {
            return Err(OUTSIDE);
        }
        *self.fuel -= price.call + price.byte * i64::from(len);
        if *self.fuel < 0 { Err(Invalid::OutOfFuel) } else { Ok(self.memory) }
    }
}

fn hash(
    call: &mut Call<'_>,
    [input, len, output, _]: [u32; 4],
    hash: fn(&[u8]) -> [u8; 32],
    price: HostPrice,
) -> Result<u32, Invalid> {
    let memory = call.pay(price, len)?;
    *array(memory, output)? = hash(bytes(memory, input, len)?);
    Ok(0)
}

fn ed25519_verify(
    call: &mut Call<'_>,
    [key, signature, message, len]: [u32; 4],
) -> Result<u32, Invalid> {
    let memory = call.pay(prices::ED25519_VERIFY, len)?;
    let (key, signature) = (*array(memory, key)?, *array(memory, signature)?);
    Ok(crypto::ed25519_verify(&key, &signature, bytes(memory, message, len)?).into())
}

fn secp256k1_recover(
    call: &mut Call<'_>,
    [hash, signature, output, _]: [u32; 4],
) -> Result<u32, Invalid> {
    let memory = call.pay(prices::SECP256K1_RECOVER, 0)?;
    let (hash, signature) = (*array(memory, hash)?, *array(memory, signature)?);
    let key = crypto::secp256k1_recover(&hash, &signature);
    *array(memory, output)? = key.unwrap_or([0; 64]);
    Ok(key.is_some().into())
}

fn curve(call: &mut Call<'_>, [operation, input, len, output]: [u32; 4]) -> Result<u32, Invalid> {
    let operation = *Operation::ALL.get(operation as usize).ok_or(OUTSIDE)?;
    let is_bulky = operation == Operation::Bn254Pairing;
    if len > if is_bulky { MAX_BN254_PAIRING_BYTES } else { MAX_CURVE_INPUT_BYTES } {
        return Err(OUTSIDE);
    }
    let memory = call.pay(prices::curve(operation), len)?;
    let result = curves::compute(operation, bytes(memory, input, len)?);
    let place = memory.get_mut(output as usize..);
    let place = place.and_then(|rest| rest.get_mut(..operation.output_bytes())).ok_or(OUTSIDE)?;
    if let Some(result) = &result {
        place.copy_from_slice(result);
    }
    Ok(result.is_some().into())
}

/// It ends the run, so it needs no price. The reason must not steer a terminal, or forge a log's line.
fn reject(call: &mut Call<'_>, [reason, len, ..]: [u32; 4]) -> Result<u32, Invalid> {
    let reason = String::from_utf8_lossy(bytes(call.memory, reason, len.min(MAX_REASON_BYTES))?);
    Err(Invalid::Rejected(reason.replace(char::is_control, " ")))
}

fn bytes(memory: &[u8], at: u32, len: u32) -> Result<&[u8], Invalid> {
    memory.get(at as usize..).and_then(|rest| rest.get(..len as usize)).ok_or(OUTSIDE)
}

fn array<const N: usize>(memory: &mut [u8], at: u32) -> Result<&mut [u8; N], Invalid> {
    memory.get_mut(at as usize..).and_then(<[u8]>::first_chunk_mut).ok_or(OUTSIDE)
}
