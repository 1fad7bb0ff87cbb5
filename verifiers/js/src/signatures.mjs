// BLS signatures: a quorum's on a relay header or a block, and each validator's on its own key.

import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberBE, bytesToNumberLE } from "@noble/curves/utils.js";
import { concatBytes, hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { digest } from "./codec.mjs";

/** @import {Keys, Member} from "./formats.mjs" */
/** @typedef {typeof bls.G1.Point.BASE} G1 */
/** @typedef {typeof bls.G2.Point.BASE} G2 */

const VOTE_TAG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const OWN_TAG = "LATTICE-RELAY-V1_BLS12381G1_XMD:SHA-256_SSWU_RO_";

/** The shortest LEB128 of a number below 2⁶⁴. */
const VARINT = "(?:00|(?:[89a-f].){0,8}(?!00)[0-7].|(?:[89a-f].){9}01)";
const FINALIZATION = new RegExp(`^(${VARINT}{3}(.{64}))(.{16})(.{2,256})(.{96})$`);

/** Parses each key once. That takes milliseconds, and most keys outlast their epoch. */
export class Keyring {
  /** @type {Map<string, G2>} */
  #points = new Map();

  /**
   * Throws unless both keys are sound.
   * @param {Keys[number]} keys
   * @returns {G2}
   */
  voting({ identity, voting }) {
    let point = this.#points.get(identity + voting);
    if (!point) {
      ed25519.Point.fromBytes(hexToBytes(identity), true);
      point = blsKey(voting);
      this.#points.set(identity + voting, point);
    }
    return point;
  }

  /**
   * Its keys, for another thread's keyring to adopt.
   * @returns {[string, ReturnType<G2["toAffine"]>][]}
   */
  parsed() {
    return [...this.#points].map(([name, point]) => [name, point.toAffine()]);
  }

  /** @param {ReturnType<Keyring["parsed"]>} parsed */
  adopt(parsed) {
    for (const [name, point] of parsed) this.#points.set(name, bls.G2.Point.fromAffine(point));
  }
}

/** @type {(hex: string) => G2} */
export function blsKey(hex) {
  const point = bls.G2.Point.fromHex(hex);
  if (point.is0()) throw new Error("a key is zero");
  return point;
}

/** @type {(keys: Keys) => boolean} */
export const repeatsAKey = (keys) => new Set(keys.map((it) => it.voting)).size < keys.length;

/** @type {(signature: G1, signed: {g1: G1, g2: G2}[]) => boolean} */
function signs(signature, signed) {
  const product = bls.pairingBatch([...signed, { g1: signature.negate(), g2: bls.G2.Point.BASE }]);
  return bls.fields.Fp12.eql(product, bls.fields.Fp12.ONE);
}

/**
 * Whether `signature` is the sum of a quorum's on `message`. `bitmap` names them.
 * @param {{keys: Keys, keyring: Keyring}} epoch
 * @param {{bitmap: string, signature: string}} sum
 * @param {Uint8Array} message
 * @param {string} tag
 * @returns {boolean}
 */
function isOfAQuorum({ keys, keyring }, { bitmap, signature }, message, tag) {
  if (bitmap.length > 2 * Math.ceil(keys.length / 8)) return false;
  const bits = bytesToNumberLE(hexToBytes(bitmap));
  if (bits >> BigInt(keys.length)) return false;
  const signers = [...keys.keys()].filter((index) => (bits >> BigInt(index)) & 1n);
  if (signers.length < keys.length - Math.floor((keys.length - 1) / 3) || repeatsAKey(keys)) return false;
  try {
    const points = keys.map((it) => keyring.voting(it));
    const g2 = signers.reduce((sum, index) => sum.add(points[index]), bls.G2.Point.ZERO);
    return signs(bls.G1.Point.fromHex(signature), [{ g1: bls.shortSignatures.hash(message, tag), g2 }]);
  } catch {
    // A point is zero, or outside its group.
    return false;
  }
}

/**
 * Whether a quorum of the epoch finalized the relay header with this hash.
 * @param {{hash: string, keys: Keys, keyring: Keyring}} epoch
 * @param {string} finalization
 * @param {string} relayHash
 * @returns {boolean}
 */
export function finalizes(epoch, finalization, relayHash) {
  const [, proposal, payload, size, bitmap, signature] = FINALIZATION.exec(finalization) ?? [];
  if (payload !== relayHash || BigInt(`0x${size}`) !== BigInt(epoch.keys.length)) return false;
  if (bitmap.length !== 2 * Math.ceil(epoch.keys.length / 8)) return false;
  const namespace = concatBytes(utf8ToBytes("lattice-relay"), hexToBytes(epoch.hash), utf8ToBytes("_FINALIZE"));
  const message = concatBytes(Uint8Array.of(namespace.length), namespace, hexToBytes(proposal));
  return isOfAQuorum(epoch, { bitmap, signature }, message, VOTE_TAG);
}

/**
 * Whether a quorum of the epoch has given the block with this id its quick votes.
 * @param {{hash: string, keys: Keys, keyring: Keyring}} epoch
 * @param {{signers: string, signature: string}} proof
 * @param {string} id
 * @returns {boolean}
 */
export function callsFinal(epoch, { signers, signature }, id) {
  const message = hexToBytes(digest("quick vote", epoch.hash, id));
  return !signers.endsWith("00") && isOfAQuorum(epoch, { bitmap: signers, signature }, message, OWN_TAG);
}

/**
 * Whether each validator knows its voting key's secret, so that none can cancel the others' keys.
 * Random weights let one product stand for all the checks.
 * @param {Member[]} members
 * @param {Keyring} keyring
 * @returns {boolean}
 */
export function holdTheirKeys(members, keyring) {
  let sum = bls.G1.Point.ZERO;
  const signed = members.map((member) => {
    const weight = bytesToNumberBE(randomBytes(8)) + 1n;
    const message = hexToBytes(digest("possession", member.identity, member.voting));
    sum = sum.add(bls.G1.Point.fromHex(member.possession).multiplyUnsafe(weight));
    return { g1: bls.shortSignatures.hash(message, OWN_TAG).multiplyUnsafe(weight), g2: keyring.voting(member) };
  });
  return signs(sum, signed);
}
