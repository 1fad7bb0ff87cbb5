// One anvil for a file's tests.

import assert from "node:assert/strict";
import { after } from "node:test";
import { hexToBytes, toHex } from "viem";
import { startAnvil } from "../src/anvil.mjs";
import { compile } from "../src/contracts.mjs";

export const artifacts = compile("contracts/example/Inbox.sol", "contracts/example/Outbox.sol");

const anvil = await startAnvil();
after(anvil.stop);

export const { client } = anvil;

/** The contract itself must refuse, and with this error if one is named. */
export async function refuses(call, name, what = name) {
  const error = await call.then(() => assert.fail(`it took a forgery: ${what}`), (it) => it);
  const reverted = error.walk?.((it) => it.name === "ContractFunctionRevertedError");
  assert.ok(reverted, error);
  if (name) assert.equal(reverted.data?.errorName, name, what);
}

export const flipped = (hex, at = 0, bits = 1) => toHex(hexToBytes(hex).map((byte, place) => (place === at ? byte ^ bits : byte)));
