// Compiles the contracts, and sends transactions to them.

import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import { setTimeout as sleep } from "node:timers/promises";
import solc from "solc";
import { TransactionReceiptNotFoundError } from "viem";

/** @import {Abi, Account, Address, Chain, Hex, PublicActions, TransactionReceipt, Transport, WalletClient} from "viem" */
/** @typedef {WalletClient<Transport, Chain | undefined, Account> & PublicActions} Client */
/** @typedef {{abi: Abi, bytecode: Hex}} Artifact */
/** @typedef {{abi: Abi, address: Address}} Contract */

const require = createRequire(import.meta.url);
const PATIENCE_MS = 180_000;

/** @type {(path: string) => {contents: string}} */
function source(path) {
  const file = path.startsWith("@") ? require.resolve(path) : new URL(`../${path}`, import.meta.url);
  return { contents: readFileSync(file, "utf8") };
}

/**
 * The contracts in these files and in what they import, by name. Paths start in this package.
 * @type {(...paths: string[]) => Record<string, Artifact>}
 */
export function compile(...paths) {
  const sources = Object.fromEntries(paths.map((path) => [path, { content: source(path).contents }]));
  const settings = {
    viaIR: true,
    optimizer: { enabled: true, runs: 1_000_000 },
    evmVersion: "osaka",
    outputSelection: { "*": { "*": ["abi", "evm.bytecode.object"] } },
  };
  const input = JSON.stringify({ language: "Solidity", sources, settings });
  /** @type {{errors?: {formattedMessage: string}[], contracts: Record<string, Record<string, {abi: Abi, evm: {bytecode: {object: string}}}>>}} */
  const { errors = [], contracts } = JSON.parse(solc.compile(input, { import: source }));
  if (errors.length) throw new Error(errors.map((it) => it.formattedMessage).join("\n"));
  const all = Object.values(contracts).flatMap((file) => Object.entries(file));
  return Object.fromEntries(all.map(([name, { abi, evm }]) => [name, { abi, bytecode: `0x${evm.bytecode.object}` }]));
}

/**
 * viem's own wait looks once at each new block. anvil can show a block before its receipts, and then makes no other.
 * @type {(client: Client, hash: Hex) => Promise<TransactionReceipt>}
 */
async function receiptOf(client, hash) {
  for (const end = Date.now() + PATIENCE_MS; ; await sleep(client.pollingInterval)) {
    try {
      return await client.getTransactionReceipt({ hash });
    } catch (error) {
      if (!(error instanceof TransactionReceiptNotFoundError) || Date.now() > end) throw error;
    }
  }
}

/** @type {(client: Client, hash: Hex) => Promise<TransactionReceipt>} */
async function succeeded(client, hash) {
  const receipt = await receiptOf(client, hash);
  if (receipt.status !== "success") throw new Error(`the transaction ${hash} has reverted`);
  return receipt;
}

/** @type {(client: Client, artifact: Artifact, ...args: unknown[]) => Promise<Contract & {gas: bigint}>} */
export async function deploy(client, { abi, bytecode }, ...args) {
  const receipt = await succeeded(client, await client.deployContract({ abi, bytecode, args, chain: client.chain }));
  return { abi, address: /** @type {Address} */ (receipt.contractAddress), gas: receipt.gasUsed };
}

/** @type {(client: Client, contract: Contract, functionName: string, ...args: unknown[]) => Promise<TransactionReceipt>} */
export async function send(client, { abi, address }, functionName, ...args) {
  return succeeded(client, await client.writeContract({ abi, address, functionName, args, chain: client.chain }));
}

/** @type {(client: Client, contract: Contract, functionName: string, ...args: unknown[]) => Promise<unknown>} */
export const read = (client, { abi, address }, functionName, ...args) =>
  client.readContract({ abi, address, functionName, args });
