#!/usr/bin/env node
// `lattice verify`, in JavaScript. It exits with 0 and prints the block's id, with 1 if the file proves
// nothing, and with 2 if the command is wrong.

import { readFile } from "node:fs/promises";
import { buffer } from "node:stream/consumers";
import { parseArgs } from "node:util";
import { readGenesis, verify } from "./src/index.mjs";
import { readGenesisOnThreads } from "./threads.mjs";

const USAGE = `Check a finality proof offline and print its block's id

Usage: cli.mjs --genesis FILE [--block ID] [--trust-epoch N] [--checked-hash HASH] PROOF

  PROOF                From /v1/blocks/ID/proof. - is standard input
  --genesis FILE       The network's genesis file [env: LATTICE_GENESIS]
  --block ID           Pass only the proof of this block. By default, that of any final block passes
  --trust-epoch N      Also take the word of this earlier epoch's validators, and of all after them
  --checked-hash HASH  The genesis must have this hash, and its keys have been checked before`;

/** @type {(name: string, given?: string[]) => string | undefined} */
function once(name, given = []) {
  if (given.length > 1) throw new Error(`give only one ${name}`);
  return given[0];
}

/** @type {(name: string, given?: string[]) => string | undefined} */
function hash(name, given) {
  const hex = once(name, given)?.toLowerCase().replace(/^0x/, "");
  if (hex !== undefined && !/^[0-9a-f]{64}$/.test(hex)) throw new Error(`${name} takes 64 hex digits`);
  return hex;
}

/** @type {(path: string) => Promise<Uint8Array>} */
const read = (path) =>
  (path === "-" ? buffer(process.stdin) : readFile(path)).catch((error) => {
    throw new Error(`cannot read ${path}: ${error.message}`);
  });

/** @type {() => () => Promise<string>} */
function command() {
  const text = /** @type {const} */ ({ type: "string", multiple: true });
  const { values, positionals } = parseArgs({
    options: {
      genesis: text,
      block: text,
      "trust-epoch": text,
      "checked-hash": text,
      help: { type: "boolean", short: "h" },
    },
    allowPositionals: true,
  });
  if (values.help) return async () => USAGE;
  const [genesis, proof] = [
    once("--genesis", values.genesis) ?? process.env.LATTICE_GENESIS,
    once("proof", positionals),
  ];
  if (!genesis || !proof) throw new Error("name a genesis and a proof");
  const [block, checkedHash] = [hash("--block", values.block), hash("--checked-hash", values["checked-hash"])];
  const oldest = once("--trust-epoch", values["trust-epoch"]);
  if (oldest !== undefined && !/^\d{1,9}$/.test(oldest)) throw new Error("--trust-epoch takes an epoch's number");
  const trustEpoch = oldest === undefined ? undefined : Math.max(Number(oldest), 1);
  return async () => {
    const [trusted, file] = [await read(genesis), await read(proof)];
    const epoch = checkedHash ? readGenesis(trusted, { checkedHash }) : await readGenesisOnThreads(trusted);
    return verify(epoch, file, { block, trustEpoch }).id;
  };
}

try {
  process.exitCode = 2;
  const run = command();
  process.exitCode = 1;
  console.log(await run());
  process.exitCode = 0;
} catch (error) {
  console.error(`error: ${/** @type {Error} */ (error).message}${process.exitCode === 2 ? `\n\n${USAGE}` : ""}`);
}
