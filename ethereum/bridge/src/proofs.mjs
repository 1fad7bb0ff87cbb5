// From a finality proof's JSON to the arguments of `Verifier`. Nothing here needs to be trusted.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { concat, hexToBytes, size, slice, toHex } from "viem";
import { parseJson, u64 } from "../../../verifiers/js/src/codec.mjs";
import * as formats from "../../../verifiers/js/src/formats.mjs";

/** @import {Hex} from "viem" */
/** @import {Link, Seal} from "../../../verifiers/js/src/formats.mjs" */
/** @typedef {{pages: number, places: number[][]}} Seating How many pages an epoch has, and each validator's page and place. */

/** @type {(hex: string) => Hex} */
export const prefixed = (hex) => `0x${hex}`;

/**
 * A proof of either kind.
 * @param {string | Uint8Array} file
 */
export function readProof(file) {
  const { plain, ...json } = parseJson(file);
  const source = { ...json, path: "", isExact: true };
  return plain.version === formats.QUICK_VERSION ? formats.quickProof.read(source) : formats.proof.read(source);
}

/**
 * @param {Hex} signers A bitmap, from the lowest bit of the first byte on.
 * @param {string} signature
 * @param {Seating} seating
 */
function quorumOf(signers, signature, { pages, places }) {
  const [bitmap, absent] = [hexToBytes(signers), new Uint8Array(12 * pages)];
  for (const [validator, [page, place]] of places.entries()) {
    if (!((bitmap[validator >> 3] >> (validator & 7)) & 1)) absent[12 * page + (place >> 3)] |= 128 >> (place & 7);
  }
  const { x, y } = bls12_381.G1.Point.fromHex(signature).toAffine();
  const words = [x, y].flatMap((it) => [it >> 256n, BigInt.asUintN(256, it)]);
  return { absent: toHex(absent), signature: words.map((it) => toHex(it, { size: 32 })) };
}

/**
 * @param {Seal} seal
 * @param {Seating} seating
 */
function sealed({ headers, finalization }, seating) {
  const whole = prefixed(finalization);
  const signatureAt = size(whole) - 48;
  const signersAt = signatureAt - Math.ceil(seating.places.length / 8);
  return {
    seal: { headers: concat(["0x", ...headers.map((it) => prefixed(formats.relayHeader.write(it)))]), round: slice(whole, 0, signersAt - 40) },
    quorum: quorumOf(slice(whole, signersAt, signatureAt), finalization.slice(-96), seating),
  };
}

/**
 * The argument of `verify`.
 * @param {ReturnType<typeof readProof>} proof
 * @param {Seating} seating
 */
export function proofArgument(proof, seating) {
  const header = prefixed(formats.hashedBytes(proof.header));
  if ("signers" in proof) return { header, quorum: quorumOf(prefixed(proof.signers), proof.signature, seating), ruling: [] };
  const [{ ruling, index, path }, { seal, quorum }] = [proof, sealed(proof.seal, seating)];
  const [serial, dropped] = [ruling.serial, ruling.dropped].map((it) => prefixed(u64.write(it)));
  return { header, quorum, ruling: [{ seal, serial, dropped, index, path: path.map(prefixed) }] };
}

/**
 * The first argument of `follow`.
 * @param {Link} link
 * @param {Seating} seating That of the epoch before it.
 */
export function linkArgument({ rest, opening, closing }, seating) {
  if (!closing) throw new Error("a network of version 1 closes for no successor, so deploy with a later genesis");
  const hashes = { rest: prefixed(rest), opening: prefixed(opening), handover: prefixed(closing.handover) };
  return { ...hashes, ...sealed(closing.seal, seating) };
}
