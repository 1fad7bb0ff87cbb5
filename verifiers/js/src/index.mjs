// Checks finality proofs offline. It uses nothing of Node's, so it runs in browsers too.

import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { digest, parseJson } from "./codec.mjs";
import { checkSeal, epochOf, hasLeftBehind } from "./epochs.mjs";
import * as formats from "./formats.mjs";
import { Refusal, refusing } from "./refusal.mjs";

export { readGenesis } from "./genesis.mjs";
export { Refusal };

/** @typedef {import("./epochs.mjs").Epoch} Epoch */
/** @typedef {import("./formats.mjs").Proof} Proof */

const NODE_KEY = utf8ToBytes("lattice relay: merkle inner node");

/** @type {(file: string | Uint8Array) => Proof} */
function readProof(file) {
  const { plain, ...json } = parseJson(file);
  const { version, status, title, detail } = plain;
  if (status && title && detail) throw new Error(`it is a server's error: ${status} ${title}: ${detail}`);
  if (Number.isInteger(version) && version !== 1 && version !== 2) {
    throw new Refusal("version", `${version}, and not 1 or 2`);
  }
  return formats.proof.read({ ...json, path: "", isExact: true });
}

/**
 * The root that the path leads to, unless a tree of that depth has no such index.
 * @type {(proof: Proof) => string | undefined}
 */
function climb({ ruling, index, path }) {
  let [node, place] = [digest("ruling", formats.ruling.write(ruling)), index];
  for (const sibling of path) {
    node = bytesToHex(blake3(hexToBytes(place % 2 ? sibling + node : node + sibling), { key: NODE_KEY }));
    place >>>= 1;
  }
  return place === 0 ? node : undefined;
}

/**
 * Returns only if `file` proves that a block of the network is final.
 * @param {Epoch} trusted From `readGenesis`. The proof may be from an earlier or a later epoch.
 * @param {string | Uint8Array} file The proof's JSON, as it came.
 * @param {{block?: string}} [options] With `block`, only that id's proof passes.
 * @returns {{id: string, header: Proof["header"], epoch: number}}
 * @throws {Refusal}
 */
export function verify(trusted, file, { block } = {}) {
  const proof = refusing("malformed", () => readProof(file));
  const [{ header, ruling, seal }, epoch] = [proof, epochOf(trusted, proof)];
  const hasFormat = formats.isOld(header) ? proof.version === 1 && epoch.number < epoch.linesSince : proof.version === 2;
  if (!hasFormat) throw new Refusal("wrong-format");
  const id = formats.blockId(header);
  if (id !== ruling.block) throw new Refusal("other-block", "its ruling is not about its header");
  checkSeal(epoch, seal);
  if (climb(proof) !== seal.headers[0].rulings) throw new Refusal("not-ruled");
  if (ruling.kind !== "final") throw new Refusal("not-final", `it is ${ruling.kind}`);
  if (hasLeftBehind(trusted, proof)) throw new Refusal("left-behind");
  if (block !== undefined && block !== id) throw new Refusal("other-block");
  return { id, header, epoch: epoch.number };
}
