/** Why something does not verify, by the codes of `docs/proofs.md`. */
const REASONS = {
  genesis: "the genesis cannot be used",
  malformed: "this is not a proof",
  version: "the proof has a format version that this software does not read",
  "other-genesis": "the proof is from another genesis",
  "rival-link": "the keys of an earlier epoch have signed a rival to its true successor",
  "left-behind": "the proof is from the network that was carried over, of a block that was not",
  "wrong-format": "the block's header is not of the format that the proof's version or its epoch has",
  retired: "the proof rests on retired keys, which could sign anything; fetch it again, or verify it with its own genesis",
  "not-anchored": "the proof's anchor does not lead from its block to a later epoch",
  "other-block": "the proof is of another block",
  "broken-chain": "the relay headers do not form a chain",
  "not-finalized": "no quorum of this genesis finalized the relay header, or signed the quick proof",
  "not-ruled": "the relay header does not hold this ruling",
  "not-final": "the proof is genuine, but does not say that the block is final",
};

export class Refusal extends Error {
  /**
   * @param {keyof typeof REASONS} code
   * @param {string} [detail]
   */
  constructor(code, detail) {
    super(detail ? `${REASONS[code]}: ${printable(detail)}` : REASONS[code]);
    this.name = "Refusal";
    this.code = code;
  }
}

/**
 * A detail may quote a forger's file, which must not steer a terminal.
 * @param {string} words
 * @returns {string}
 */
function printable(words) {
  return words.slice(0, 500).replace(/[^ -~]/g, (letter) => `\\u{${letter.charCodeAt(0).toString(16)}}`);
}

/**
 * Runs `work`, and turns whatever else it throws into a refusal with this code.
 * @template T
 * @param {keyof typeof REASONS} code
 * @param {() => T} work
 * @returns {T}
 */
export function refusing(code, work) {
  try {
    return work();
  } catch (error) {
    throw error instanceof Refusal ? error : new Refusal(code, /** @type {Error} */ (error).message);
  }
}
