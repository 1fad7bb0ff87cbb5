//! geth's `callTracer`: the tree of one transaction's calls.

use alloy_primitives::{Address, Log, U256, hex::encode_prefixed};
use revm::context::{ContextTr, CreateScheme};
use revm::interpreter::{CallInputs, CallOutcome, CallScheme, CreateInputs, CreateOutcome};
use revm::interpreter::{InstructionResult, InterpreterResult};
use serde_json::{Value, json};

/// Idle, unless it is given `room`.
#[derive(Default)]
pub struct Calls {
    /// So many more bytes of data may be traced. A call's input costs next to no gas.
    pub room: Option<usize>,
    pub with_logs: bool,
    /// The calls that are under way, and at the end the first.
    pub frames: Vec<Value>,
}

/// The text of Solidity's `Error(string)`.
pub fn revert_reason(output: &[u8]) -> Option<&str> {
    let (words, rest) = output.strip_prefix(&[0x08, 0xc3, 0x79, 0xa0])?.split_at_checked(64)?;
    str::from_utf8(rest.get(..U256::from_be_slice(&words[32..]).try_into().ok()?)?).ok()
}

fn hex(value: impl std::fmt::LowerHex) -> String {
    format!("{value:#x}")
}

fn append(frame: &mut Value, list: &str, item: Value) {
    match frame[list].as_array_mut() {
        Some(all) => all.push(item),
        None => frame[list] = Value::Array(vec![item]),
    }
}

fn drop_logs(frame: &mut Value) {
    frame.as_object_mut().map(|members| members.remove("logs"));
    frame.get_mut("calls").and_then(Value::as_array_mut).into_iter().flatten().for_each(drop_logs);
}

impl Calls {
    /// None if it is idle, or from now on.
    fn spell(&mut self, data: &[u8]) -> Option<String> {
        self.room = self.room?.checked_sub(2 * data.len() + 100);
        self.room.map(|_| encode_prefixed(data))
    }

    fn leave(&mut self, result: &InterpreterResult) -> Option<()> {
        let (output, mut frame) = (self.spell(&result.output)?, self.frames.pop()?);
        let gas = if result.is_halt() { result.gas.limit() } else { result.gas.total_gas_spent() };
        frame["gasUsed"] = hex(gas).into();
        if !result.output.is_empty() && !result.is_halt() {
            frame["output"] = output.into();
        }
        if !result.is_ok() {
            drop_logs(&mut frame);
            frame["error"] = match result.result {
                InstructionResult::Revert => "execution reverted".into(),
                InstructionResult::OutOfGas => "out of gas".into(),
                other => format!("{other:?}").into(),
            };
            if let Some(reason) = revert_reason(&result.output) {
                frame["revertReason"] = reason.into();
            }
        }
        match self.frames.last_mut() {
            Some(parent) => append(parent, "calls", frame),
            None => self.frames.push(frame),
        }
        Some(())
    }
}

impl<C: ContextTr> revm::Inspector<C> for Calls {
    fn call(&mut self, context: &mut C, call: &mut CallInputs) -> Option<CallOutcome> {
        let input = self.spell(&call.input.as_bytes(context))?;
        let (kind, from) = match call.scheme {
            CallScheme::Call => ("CALL", call.caller),
            CallScheme::StaticCall => ("STATICCALL", call.caller),
            CallScheme::CallCode => ("CALLCODE", call.target_address),
            CallScheme::DelegateCall => ("DELEGATECALL", call.target_address),
        };
        let (from, to, gas) = (hex(from), hex(call.bytecode_address), hex(call.gas_limit));
        let mut frame = json!({ "type": kind, "from": from, "to": to, "gas": gas, "input": input });
        if call.scheme != CallScheme::StaticCall {
            frame["value"] = hex(call.call_value()).into();
        }
        self.frames.push(frame);
        None
    }

    fn call_end(&mut self, _: &mut C, _: &CallInputs, outcome: &mut CallOutcome) {
        self.leave(&outcome.result);
    }

    fn create(&mut self, _: &mut C, call: &mut CreateInputs) -> Option<CreateOutcome> {
        let input = self.spell(call.init_code())?;
        let kind = if call.scheme() == CreateScheme::Create { "CREATE" } else { "CREATE2" };
        let (from, gas, value) = (hex(call.caller()), hex(call.gas_limit()), hex(call.value()));
        self.frames.push(
            json!({ "type": kind, "from": from, "gas": gas, "value": value, "input": input }),
        );
        None
    }

    fn create_end(&mut self, _: &mut C, _: &CreateInputs, outcome: &mut CreateOutcome) {
        let made = outcome.address.filter(|_| outcome.result.is_ok());
        if let Some((frame, address)) = self.frames.last_mut().zip(made) {
            frame["to"] = hex(address).into();
        }
        self.leave(&outcome.result);
    }

    fn log(&mut self, _: &mut C, log: Log) {
        let data = self.with_logs.then(|| self.spell(&log.data.data)).flatten();
        let Some((data, frame)) = data.zip(self.frames.last_mut()) else { return };
        let position = hex(frame.get("calls").and_then(Value::as_array).map_or(0, Vec::len));
        let topics: Value = log.topics().iter().map(hex).collect();
        let log = json!({ "address": hex(log.address), "topics": topics, "data": data, "position": position });
        append(frame, "logs", log);
    }

    fn selfdestruct(&mut self, contract: Address, heir: Address, value: U256) {
        let Some((input, frame)) = self.spell(&[]).zip(self.frames.last_mut()) else { return };
        let (from, to, value) = (hex(contract), hex(heir), hex(value));
        let end = json!({ "type": "SELFDESTRUCT", "from": from, "to": to, "value": value, "gas": "0x0", "gasUsed": "0x0", "input": input });
        append(frame, "calls", end);
    }
}
