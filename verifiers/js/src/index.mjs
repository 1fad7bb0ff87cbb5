// Checks finality proofs offline. It uses nothing of Node's, so it runs in browsers too.

import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { digest, parseJson } from "./codec.mjs";
import { checkSeal, epochOf, hasLeftBehind } from "./epochs.mjs";
import * as formats from "./formats.mjs";
import { Refusal, refusing } from "./refusal.mjs";
import { callsFinal } from "./signatures.mjs";

export { readGenesis } from "./genesis.mjs";
export { Refusal };

/** @typedef {import("./epochs.mjs").Epoch} Epoch */
/** @typedef {import("./formats.mjs").Proof} Proof */
/** @typedef {import("./formats.mjs").QuickProof} QuickProof */

const NODE_KEY = utf8ToBytes("lattice relay: merkle inner node");

/** @type {(file: string | Uint8Array) => Proof | QuickProof} */
function readProof(file) {
  const { plain, ...json } = parseJson(file);
  const { version, status, title, detail } = plain;
  if (status && title && detail) throw new Error(`it is a server's error: ${status} ${title}: ${detail}`);
  if (Number.isInteger(version) && ![1, 2, formats.QUICK_VERSION].includes(Number(version))) {
    throw new Refusal("version", `${version}, and not 1, 2 or 3`);
  }
  return (version === formats.QUICK_VERSION ? formats.quickProof : formats.proof).read({ ...json, path: "", isExact: true });
}

/**
 * The root that the path leads to, unless a tree of that depth has no such index.
 * @type {(leaf: string, branch: {index: number, path: string[]}) => string | undefined}
 */
function climb(leaf, { index, path }) {
  let [node, place] = [leaf, index];
  for (const sibling of path) {
    node = bytesToHex(blake3(hexToBytes(place % 2 ? sibling + node : node + sibling), { key: NODE_KEY }));
    place >>>= 1;
  }
  return place === 0 ? node : undefined;
}

/**
 * The number of the newest epoch that vouches for the block. The proof itself is of the epoch `own`.
 * @type {(trusted: Epoch, proof: Proof, own: number) => number}
 */
function newestWord(trusted, { header, links, anchor }, own) {
  if (!anchor) return own;
  const later = epochOf(trusted, { genesis: anchor.genesis, links: [...links, ...anchor.links] });
  const line = [header, ...anchor.descendants];
  if (later.number <= own || anchor.descendants.some((it, at) => it.parent !== formats.blockId(line[at]))) {
    throw new Refusal("not-anchored");
  }
  checkSeal(later, anchor.seal);
  const chains = climb(formats.arrivedLeaf(line[line.length - 1]), anchor);
  const root = chains && digest("state root", chains, anchor.readers, anchor.state);
  if (root !== anchor.seal.headers[0].state) throw new Refusal("not-anchored");
  return later.number;
}

/**
 * The number of the newest epoch that vouches for the block `id`, by the relay chain's ruling.
 * @type {(trusted: Epoch, epoch: Epoch, proof: Proof, id: string) => number}
 */
function checkRuled(trusted, epoch, proof, id) {
  const { header, ruling, seal } = proof;
  const hasFormat = formats.isOld(header) ? proof.version === 1 && epoch.number < epoch.linesSince : proof.version === 2;
  if (!hasFormat) throw new Refusal("wrong-format");
  if (id !== ruling.block) throw new Refusal("other-block", "its ruling is not about its header");
  checkSeal(epoch, seal);
  const leaf = digest("ruling", formats.ruling.write(ruling));
  if (climb(leaf, proof) !== seal.headers[0].rulings) throw new Refusal("not-ruled");
  if (ruling.kind !== "final") throw new Refusal("not-final", `it is ${ruling.kind}`);
  if (hasLeftBehind(trusted, proof)) throw new Refusal("left-behind");
  return newestWord(trusted, proof, epoch.number);
}

/**
 * The same for a quick proof. It has no anchor, so only its own epoch vouches for it.
 * @type {(epoch: Epoch, proof: QuickProof, id: string) => number}
 */
function checkQuick(epoch, proof, id) {
  if (formats.isOld(proof.header)) throw new Refusal("wrong-format");
  if (!callsFinal(epoch, proof, id)) throw new Refusal("not-finalized");
  return epoch.number;
}

/**
 * Returns only if `file` proves that a block of the network is final.
 * @param {Epoch} trusted From `readGenesis`. The proof may be from a later epoch, or from an earlier one if it has an anchor.
 * @param {string | Uint8Array} file The JSON of a proof of either kind, as it came.
 * @param {{block?: string, trustEpoch?: number}} [options] With `block`, only that id's proof passes.
 *   With `trustEpoch`, the retired keys of that epoch and of those after it count too.
 * @returns {{id: string, header: Proof["header"], epoch: number}}
 * @throws {Refusal} Or a `TypeError`, if `trustEpoch` is no epoch's number.
 */
export function verify(trusted, file, { block, trustEpoch = trusted.number } = {}) {
  if (!Number.isInteger(trustEpoch) || trustEpoch < 1) throw new TypeError("trustEpoch must be an epoch's number, or be left out");
  const proof = refusing("malformed", () => readProof(file));
  const [{ header }, epoch] = [proof, epochOf(trusted, proof)];
  const id = formats.blockId(header);
  const newest = "ruling" in proof ? checkRuled(trusted, epoch, proof, id) : checkQuick(epoch, proof, id);
  if (!(newest >= Math.min(trustEpoch, trusted.number))) throw new Refusal("retired", `they are those of epoch ${newest}`);
  if (block !== undefined && block !== id) throw new Refusal("other-block");
  return { id, header, epoch: epoch.number };
}
