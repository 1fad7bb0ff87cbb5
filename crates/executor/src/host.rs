//! The functions that a module may import. Each is paid for before it does any work.

use wasmi::errors::LinkerError;
use wasmi::{Caller, Engine, Error, Linker, Memory, TrapCode};

use crate::crypto;
use crate::growth::Growth;
use crate::prices::{self, HostPrice};

const MODULE: &str = "lattice";
/// A host function cannot pause, so a longer input traps. The largest bundle fits.
const MAX_INPUT_BYTES: u32 = 8 << 20;

/// What a run keeps beside its instance.
pub(crate) struct Host {
    pub growth: Growth,
    /// The fuel that is left beyond this slice's, which the interpreter holds.
    pub reserve: u64,
    /// `None` only until there is an instance, and so before any of the module's code runs.
    pub memory: Option<Memory>,
}

type Call<'a> = Caller<'a, Host>;

/// How many parameters and results a host function has. All are `i32`.
pub(crate) fn arity(module: &str, name: &str) -> Option<(usize, usize)> {
    match (module, name) {
        (MODULE, "blake3" | "sha256" | "keccak256") => Some((3, 0)),
        (MODULE, "ed25519_verify") => Some((4, 1)),
        (MODULE, "secp256k1_recover") => Some((3, 1)),
        _ => None,
    }
}

pub(crate) fn linker(engine: &Engine) -> Result<Linker<Host>, LinkerError> {
    let mut linker = Linker::new(engine);
    linker
        .func_wrap(MODULE, "blake3", hashing(crypto::blake3, prices::BLAKE3))?
        .func_wrap(MODULE, "sha256", hashing(crypto::sha256, prices::SHA256))?
        .func_wrap(MODULE, "keccak256", hashing(crypto::keccak256, prices::KECCAK256))?
        .func_wrap(MODULE, "ed25519_verify", ed25519_verify)?
        .func_wrap(MODULE, "secp256k1_recover", secp256k1_recover)?;
    Ok(linker)
}

fn hashing(
    hash: fn(&[u8]) -> [u8; 32],
    price: HostPrice,
) -> impl Fn(Call<'_>, u32, u32, u32) -> Result<(), Error> {
    move |mut call, input, len, output| {
        let memory = pay(&mut call, price, len)?;
        *array(memory, output)? = hash(bytes(memory, input, len)?);
        Ok(())
    }
}

fn ed25519_verify(
    mut call: Call<'_>,
    key: u32,
    signature: u32,
    message: u32,
    len: u32,
) -> Result<u32, Error> {
    let memory = pay(&mut call, prices::ED25519_VERIFY, len)?;
    let (key, signature) = (*array(memory, key)?, *array(memory, signature)?);
    Ok(crypto::ed25519_verify(&key, &signature, bytes(memory, message, len)?).into())
}

fn secp256k1_recover(
    mut call: Call<'_>,
    hash: u32,
    signature: u32,
    output: u32,
) -> Result<u32, Error> {
    let memory = pay(&mut call, prices::SECP256K1_RECOVER, 0)?;
    let (hash, signature) = (*array(memory, hash)?, *array(memory, signature)?);
    let key = crypto::secp256k1_recover(&hash, &signature);
    *array(memory, output)? = key.unwrap_or([0; 64]);
    Ok(key.is_some().into())
}

/// Takes the fuel for an input of `len` bytes, and only then gives the memory to work on. What the
/// slice lacks comes from the reserve, and the run then pauses right after this call.
fn pay<'a>(call: &'a mut Call<'_>, price: HostPrice, len: u32) -> Result<&'a mut [u8], Error> {
    if len > MAX_INPUT_BYTES {
        return Err(TrapCode::MemoryOutOfBounds.into());
    }
    let (fuel, slice) = (price.call + price.byte * u64::from(len), call.get_fuel()?);
    let reserve = call.data().reserve.checked_sub(fuel.saturating_sub(slice));
    call.data_mut().reserve = reserve.ok_or(TrapCode::OutOfFuel)?;
    call.set_fuel(slice.saturating_sub(fuel))?;
    let memory = call.data().memory.ok_or_else(|| Error::new("there is no instance yet"))?;
    Ok(memory.data_mut(call))
}

fn bytes(memory: &[u8], at: u32, len: u32) -> Result<&[u8], TrapCode> {
    let from_there = memory.get(at as usize..);
    from_there.and_then(|rest| rest.get(..len as usize)).ok_or(TrapCode::MemoryOutOfBounds)
}

fn array<const N: usize>(memory: &mut [u8], at: u32) -> Result<&mut [u8; N], TrapCode> {
    let from_there = memory.get_mut(at as usize..);
    from_there.and_then(<[u8]>::first_chunk_mut).ok_or(TrapCode::MemoryOutOfBounds)
}
