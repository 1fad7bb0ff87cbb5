// The example's relayer: it gathers what an `Inbox` needs from a tenant's node and its gateway.

import { encodeAbiParameters, keccak256, toHex } from "viem";
import { send } from "./contracts.mjs";

/** @import {Address, Hex} from "viem" */
/** @import {Client, Contract} from "./contracts.mjs" */
/** @import {Bridge} from "./verifier.mjs" */
/** @typedef {{client: Client, gateway: string, chain: string, outbox: Address}} Tenant */

/** @type {(number: bigint) => Hex} */
const slotOf = (number) => keccak256(encodeAbiParameters([{ type: "uint256" }, { type: "uint256" }], [number, 0n]));

/**
 * The proofs of a withdrawal, as of a block that is final or soon will be. A node has only recent states.
 * @param {Tenant} tenant
 * @param {bigint} blockNumber
 * @param {bigint} number The withdrawal's.
 */
export async function gather({ client, gateway, chain, outbox }, blockNumber, number) {
  const answer = await fetch(`${gateway}/v1/chains/${chain}/final/${blockNumber}?wait_ms=30000`);
  const finality = await answer.text();
  if (!answer.ok) throw new Error(`the gateway has no proof of block ${blockNumber}: ${finality}`);
  const state = await client.getProof({ address: outbox, storageKeys: [slotOf(number)], blockNumber });
  const raw = { method: "debug_getRawHeader", params: [toHex(blockNumber)] };
  const header = /** @type {Hex} */ (await client.request(/** @type {never} */ (raw)));
  return { finality, header, account: state.accountProof, root: state.storageHash, slot: state.storageProof[0].proof };
}

/**
 * Has the inbox pay a withdrawal. Gives the gas of the proof of finality, and of the claim.
 * @param {Bridge} bridge
 * @param {Contract} inbox
 * @param {{number: bigint, to: Address, amount: bigint}} withdrawal
 * @param {Awaited<ReturnType<typeof gather>>} proofs
 */
export async function pay(bridge, inbox, { number, to, amount }, { finality, header, account, root, slot }) {
  const noted = await send(bridge.client, inbox, "noteFinal", await bridge.prepare(finality), header, account);
  const claimed = await send(bridge.client, inbox, "claim", number, to, amount, root, slot);
  return [noted.gasUsed, claimed.gasUsed];
}
