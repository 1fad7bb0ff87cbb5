// Validators whose secrets the tests know, so that they can sign anything.

import { randomBytes, randomInt } from "node:crypto";
import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { blake3 } from "@noble/hashes/blake3.js";
import { digest } from "../../../verifiers/js/src/codec.mjs";
import { difference, successorHash } from "../../../verifiers/js/src/epochs.mjs";
import * as formats from "../../../verifiers/js/src/formats.mjs";
import { Keyring } from "../../../verifiers/js/src/signatures.mjs";

const hex = (bytes) => Buffer.from(bytes).toString("hex");
const raw = (text) => Buffer.from(text, "hex");
export const random = (length = 32) => hex(randomBytes(length));
const json = (value) => JSON.stringify(value, (_, it) => (typeof it === "bigint" ? Number(it) : it));

const [secrets, keyring] = [new Map(), new Keyring()];

function member() {
  const secret = BigInt(`0x${random(31)}`);
  const [identity, point] = [hex(ed25519.getPublicKey(randomBytes(32))), bls.G2.Point.BASE.multiply(secret)];
  secrets.set(identity, secret);
  keyring.adopt([[identity + point.toHex(), point.toAffine()]]);
  return { identity, voting: point.toHex() };
}

const sorted = (keys) => keys.sort((one, other) => (one.identity < other.identity ? -1 : 1));

export function shuffled(items) {
  return items.map((it) => [randomInt(2 ** 40), it]).sort(([one], [other]) => one - other).map(([, it]) => it);
}

/** A header as long as the Ethereum tenant's. */
export function header() {
  const hashes = (...names) => Object.fromEntries(names.map((name) => [name, random()]));
  const mail = { ...hashes("parent_mailbox", "mailbox", "body"), time_ms: 18e11, until_ms: null, epoch: null, opens: [], to: [] };
  const rest = hashes("parent", "parent_head", "head", "rules", "chunk_root", "parent_line", "line");
  return { chain: "ethereum", number: 1234567, bundle_bytes: 1e6, cpu_ms: 250, mail, ...rest };
}

export class MadeUp {
  number = 1;
  hash = random();
  links = [];
  linesSince = 1;
  closings = new Map();
  keyring = keyring;

  constructor(size) {
    this.keys = sorted(Array.from({ length: size }, member));
  }

  get quorum() {
    return this.keys.length - Math.floor((this.keys.length - 1) / 3);
  }

  sign(message, tag, count) {
    const [signers, bitmap] = [shuffled([...this.keys.keys()]).slice(0, count), Buffer.alloc(Math.ceil(this.keys.length / 8))];
    for (const at of signers) bitmap[at >> 3] |= 1 << (at & 7);
    const secret = signers.reduce((sum, at) => sum + secrets.get(this.keys[at].identity), 0n) % bls.fields.Fr.ORDER;
    return [hex(bitmap), bls.shortSignatures.hash(message, tag).multiply(secret).toHex()];
  }

  seal(fields, { count = this.quorum, kind = "_FINALIZE" } = {}) {
    const header = { height: 7654321n, view: 7654399n, parent: random(), time_ms: 1800000000000n, entries: random(), state: random(), rulings: random(), ...fields };
    const proposal = `00ff97d303fe97d303${digest("relay header", formats.relayHeader.write(header))}`;
    const message = Buffer.concat([Buffer.from("\x36lattice-relay"), raw(this.hash), Buffer.from(kind), raw(proposal)]);
    const signed = this.sign(message, "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_", count).join("");
    return { headers: [header], finalization: proposal + this.keys.length.toString(16).padStart(16, "0") + signed };
  }

  /** The JSON of a proof, with 2 ** `depth` leaves beside its ruling. */
  ruled(block, { depth = 6, ruling: kind = "final", ...signing } = {}) {
    const ruling = { block: formats.blockId({ parts: 1, ...block }), serial: 87654321n, kind, dropped: 321n };
    const [index, path] = [randomInt(2 ** depth), Array.from({ length: depth }, () => random())];
    const key = Buffer.from("lattice relay: merkle inner node");
    const climb = (node, sibling, at) => hex(blake3(raw((index >> at) & 1 ? sibling + node : node + sibling), { key }));
    const rulings = path.reduce(climb, digest("ruling", formats.ruling.write(ruling)));
    return this.#file({ version: 2, header: block, ruling, index, path, seal: this.seal({ rulings }, signing) });
  }

  quick(block, { count = this.quorum } = {}) {
    const message = raw(digest("quick vote", this.hash, formats.blockId({ parts: 1, ...block })));
    const [signers, signature] = this.sign(message, "LATTICE-RELAY-V1_BLS12381G1_XMD:SHA-256_SSWU_RO_", count);
    return this.#file({ version: 3, header: block, signers: signers.replace(/(00)+$/, ""), signature });
  }

  #file(proof) {
    return json({ ...proof, genesis: this.hash, links: this.links.length ? this.links : undefined });
  }

  next(leavers, newcomers, signing) {
    const next = new MadeUp(newcomers);
    next.keys = sorted([...next.keys, ...shuffled(this.keys).slice(leavers)]);
    const [left, came] = [difference(this.keys, next.keys), difference(next.keys, this.keys)];
    const link = { epoch: this.number + 1, predecessor: this.hash, rest: random(), opening: random(), left, came };
    const [hash, handover] = [successorHash(link, next.keys), random()];
    link.closing = { handover, seal: this.seal({ state: digest("closed", hash, handover) }, signing) };
    return Object.assign(next, { number: link.epoch, hash, links: [...this.links, link] });
  }
}
