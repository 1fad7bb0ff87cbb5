// Deploys a `Verifier`, and keeps it up with its network's validators.

import assert from "node:assert";
import { concat, keccak256, slice, toHex } from "viem";
import { epochOf } from "../../../verifiers/js/src/epochs.mjs";
import { deploy, read, send } from "./contracts.mjs";
import { linkArgument, prefixed, proofArgument, readProof } from "./proofs.mjs";

/** @import {Address, Hex} from "viem" */
/** @import {Epoch} from "../../../verifiers/js/src/epochs.mjs" */
/** @import {Artifact, Client, Contract} from "./contracts.mjs" */
/** @import {Seating} from "./proofs.mjs" */
/** @typedef {{address: Address, keys: (Hex | null)[]}} Page Null stands for a key that is not in use. */

const [KEY_BYTES, KEYS_ON_A_PAGE] = [256, 96];

/** @type {(epoch: Epoch) => Hex[]} */
function uncompressedKeys({ keys, keyring }) {
  return keys.map((member) => {
    const { x, y } = keyring.voting(member).toAffine();
    return concat([x.c0, x.c1, y.c0, y.c1].map((it) => toHex(it, { size: 64 })));
  });
}

/** @type {(epoch: Epoch) => Hex} */
const listedKeys = (epoch) => prefixed(epoch.keys.map((it) => it.identity + it.voting).join(""));

/** @type {(epoch: Epoch, pages: Page[]) => Seating} */
export function seating(epoch, pages) {
  const places = new Map(pages.flatMap((page, number) => page.keys.map((key, place) => [key, [number, place]])));
  const placeOf = (/** @type {Hex} */ key) => places.get(key) ?? assert.fail("the contract is in another epoch");
  return { pages: pages.length, places: uncompressedKeys(epoch).map(placeOf) };
}

/** A `Verifier` on some chain, and the genesis that it began with or an earlier one. */
export class Bridge {
  /** What its transactions have used. */
  gas = 0n;

  /**
   * @param {Client} client
   * @param {Record<string, Artifact>} artifacts From compiling `contracts/Verifier.sol`.
   * @param {Epoch} genesis From the JavaScript verifier's `readGenesis`.
   * @param {Address} address
   */
  constructor(client, artifacts, genesis, address) {
    this.client = client;
    this.artifacts = artifacts;
    this.genesis = genesis;
    /** @type {Contract} */
    this.verifier = { abi: artifacts.Verifier.abi, address };
  }

  /** @type {(client: Client, artifacts: Record<string, Artifact>, genesis: Epoch) => Promise<Bridge>} */
  static async deploy(client, artifacts, genesis) {
    const first = [genesis.number, prefixed(genesis.hash), keccak256(listedKeys(genesis))];
    const { address, gas } = await deploy(client, artifacts.Verifier, ...first);
    const bridge = new Bridge(client, artifacts, genesis, address);
    const { gasUsed } = await send(client, bridge.verifier, "begin", await bridge.roll(genesis, []));
    bridge.gas += gas + gasUsed;
    return bridge;
  }

  /**
   * The argument of `verify` for a proof's JSON. The contract is first brought to that proof's epoch.
   * @param {string | Uint8Array} file
   */
  async prepare(file) {
    const proof = readProof(file);
    const hashes = [...proof.links.map((it) => it.predecessor), proof.genesis];
    /** @type {(count: number) => Epoch} */
    const after = (count) => epochOf(this.genesis, { genesis: hashes[count], links: proof.links.slice(0, count) });
    for (const [at, link] of proof.links.entries()) {
      if (link.epoch <= Number(await read(this.client, this.verifier, "epoch"))) continue;
      const pages = await this.pages();
      const [closed, roll] = [linkArgument(link, seating(after(at), pages)), await this.roll(after(at + 1), pages)];
      this.gas += (await send(this.client, this.verifier, "follow", closed, roll)).gasUsed;
    }
    return proofArgument(proof, seating(after(proof.links.length), await this.pages()));
  }

  /** @returns {Promise<Page[]>} */
  async pages() {
    const words = /** @type {bigint[]} */ (await read(this.client, this.verifier, "pages"));
    /** @type {(word: bigint) => Promise<Page>} */
    const page = async (word) => {
      const address = toHex(BigInt.asUintN(160, word), { size: 20 });
      const code = (await this.client.getCode({ address })) ?? "0x";
      /** @type {(_: unknown, place: number) => Hex | null} */
      const key = (_, place) => ((word >> BigInt(255 - place)) & 1n ? slice(code, place * KEY_BYTES, (place + 1) * KEY_BYTES) : null);
      return { address, keys: Array.from({ length: KEYS_ON_A_PAGE }, key) };
    };
    return Promise.all(words.map(page));
  }

  /** @type {(keys: Hex[]) => Promise<Address>} */
  async makePage(keys) {
    const { gasUsed, logs } = await send(this.client, this.verifier, "makePage", concat(keys));
    this.gas += gasUsed;
    return slice(logs[0].data, 12);
  }

  /**
   * An epoch's `Roll`. It keeps as many of the `earlier` pages as the contract allows, and makes the others.
   * @param {Epoch} epoch
   * @param {Page[]} earlier
   */
  async roll(epoch, earlier) {
    const keys = uncompressedKeys(epoch);
    const [wanted, most] = [new Set(keys), Math.ceil((keys.length + Math.floor(keys.length / 10)) / KEYS_ON_A_PAGE)];
    /** @type {(page: Page) => number} */
    const use = (page) => page.keys.filter((key) => key && wanted.has(key)).length;
    const pages = earlier.filter(use).sort((one, other) => use(other) - use(one));
    const homeless = () => keys.filter((key) => !pages.some((page) => page.keys.includes(key)));
    while (pages.length + Math.ceil(homeless().length / KEYS_ON_A_PAGE) > most) pages.pop();
    for (let left = homeless(); left.length; ) {
      const own = left.splice(0, KEYS_ON_A_PAGE);
      pages.push({ address: await this.makePage(own), keys: own });
    }
    return {
      keys: listedKeys(epoch),
      pages: pages.map((it) => it.address),
      places: toHex(Uint8Array.from(seating(epoch, pages).places.flat())),
    };
  }
}
