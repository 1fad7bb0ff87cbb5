//! The host functions for messages and the time. They only move bytes, and the [`Desk`] decides.

use super::{Call, HostFunction, OUTSIDE, array, bytes};
use crate::mail::{Desk, Misuse, NAME_BYTES, PREFIX_BYTES};
use crate::{Invalid, prices};
use wasmparser::{Parser, Payload};

pub(super) const SEND: HostFunction = HostFunction { name: "send", arity: (4, 1), work: send };
pub(super) const RECEIVE: HostFunction =
    HostFunction { name: "receive", arity: (2, 1), work: receive };
pub(super) const NOW: HostFunction = HostFunction { name: "now", arity: (2, 0), work: now };
pub(super) const SKIP: HostFunction = HostFunction { name: "skip", arity: (3, 0), work: skip };

/// Whether a module imports a function for messages or the time. It reads none of the code.
pub fn uses_mail(wasm: &[u8]) -> bool {
    for payload in Parser::new(0).parse_all(wasm) {
        match payload {
            Ok(Payload::ImportSection(imports)) => {
                let names = [SEND, RECEIVE, NOW, SKIP].map(|function| function.name);
                return imports
                    .into_imports()
                    .map_while(Result::ok)
                    .any(|it| names.contains(&it.name));
            }
            Ok(Payload::FunctionSection(_)) | Err(_) => break,
            Ok(_) => {}
        }
    }
    false
}

impl Call<'_> {
    fn pay_postage(&mut self, len: u32) -> Result<(&mut [u8], &mut Desk), Invalid> {
        self.pay(prices::MAIL, len)?;
        Ok((self.memory, self.desk.as_deref_mut().ok_or(Misuse::NoEnvelope)?))
    }
}

fn send(call: &mut Call<'_>, [to, to_len, payload, len]: [u32; 4]) -> Result<u32, Invalid> {
    let (memory, desk) = call.pay_postage(len)?;
    let sent = desk.send(bytes(memory, to, to_len)?, bytes(memory, payload, len)?);
    Ok(sent.err().map_or(0, |why| why as u32))
}

fn receive(call: &mut Call<'_>, [out, room, ..]: [u32; 4]) -> Result<u32, Invalid> {
    let next = call.desk.as_deref_mut().and_then(Desk::peek);
    let size = next.map_or(0, |message| PREFIX_BYTES + message.payload.len()) as u32;
    let fitting = size.min(room) as usize;
    let (memory, desk) = call.pay_postage(fitting as u32)?;
    if room > 0
        && let Some(message) = desk.receive()
    {
        let mut whole = message.from.into_bytes();
        whole.resize(NAME_BYTES, 0);
        whole.extend(message.number.to_le_bytes());
        whole.extend(message.payload);
        let place = memory.get_mut(out as usize..).and_then(|rest| rest.get_mut(..fitting));
        place.ok_or(OUTSIDE)?.copy_from_slice(&whole[..fitting]);
    }
    Ok(size)
}

fn now(call: &mut Call<'_>, [max_age_ms, out, ..]: [u32; 4]) -> Result<u32, Invalid> {
    let (memory, desk) = call.pay_postage(0)?;
    *array(memory, out)? = desk.now(max_age_ms).to_le_bytes();
    Ok(0)
}

fn skip(call: &mut Call<'_>, [from, from_len, count, _]: [u32; 4]) -> Result<u32, Invalid> {
    let (memory, desk) = call.pay_postage(0)?;
    desk.skip(bytes(memory, from, from_len)?, count)?;
    Ok(0)
}
