// From the epoch that the caller trusts to the epoch of a proof.

import { digest, u32 } from "./codec.mjs";
import * as formats from "./formats.mjs";
import { Refusal } from "./refusal.mjs";
import { finalizes } from "./signatures.mjs";

/** @import {Closing, Keys, Link, Proof, Seal} from "./formats.mjs" */
/**
 * One set of validators.
 * @typedef {object} Epoch
 * @property {string} hash That of its genesis.
 * @property {number} number A network's first is 1.
 * @property {Keys} keys
 * @property {Link[]} links Those that lead here, as far as they are known.
 * @property {number} linesSince The first epoch that is known to have version 4, whose headers have lines.
 * @property {boolean} isFirstRelease Whether its genesis is known to have version 1.
 * @property {boolean} isCarried Whether it follows such a genesis, and so needs no closing.
 * @property {Map<string, {number: bigint, id: string}>} [tips] The chains' newest blocks, if this very genesis carried them.
 * @property {import("./signatures.mjs").Keyring} keyring
 * @property {Map<string, string>} closings For each epoch's hash, the last closing that led to it.
 */

export const CARRIED_EPOCH = 2;
export const MAX_VALIDATORS = 1024;

/** @type {(keys: Keys) => boolean} */
export const isValidatorSet = (keys) =>
  keys.length >= 4 && keys.length <= MAX_VALIDATORS && keys.slice(1).every((it, at) => keys[at].identity < it.identity);

/** @type {(one: Keys, other: Keys) => boolean} */
const areSame = (one, other) => formats.keys.write(one) === formats.keys.write(other);

/** @type {(these: Keys, others: Keys) => Keys} */
export function difference(these, others) {
  const taken = new Set(others.map((it) => it.identity + it.voting));
  return these.filter((it) => !taken.has(it.identity + it.voting));
}

/**
 * `keys` after an exchange, which must have no other spelling.
 * @type {(keys: Keys, left: Keys, came: Keys) => Keys | undefined}
 */
function exchanged(keys, left, came) {
  const next = [...difference(keys, left), ...came].sort((a, b) => (a.identity < b.identity ? -1 : 1));
  const isSound =
    isValidatorSet(next) && areSame(difference(keys, next), left) && areSame(difference(next, keys), came);
  return isSound ? next : undefined;
}

/** @type {(link: Link, keys: Keys) => string} */
export function successorHash({ epoch, predecessor, rest, opening }, keys) {
  return digest("epoch", digest("charter", u32.write(epoch), predecessor, formats.keys.write(keys), rest), opening);
}

/** @type {(epoch: Epoch, seal: Seal) => void} */
export function checkSeal(epoch, { headers, finalization }) {
  const hashes = headers.map((it) => digest("relay header", formats.relayHeader.write(it)));
  const last = hashes.pop();
  if (!last || hashes.some((hash, at) => headers[at + 1].parent !== hash)) throw new Refusal("broken-chain");
  if (!finalizes(epoch, finalization, last)) throw new Refusal("not-finalized");
}

/** @type {(closed: Epoch | undefined, closing: Closing, successor: string) => void} */
function checkClosing(closed, closing, successor) {
  const [{ headers }, written] = [closing.seal, formats.closing.write(closing)];
  if (!closed || headers.length !== 1 || headers[0].state !== digest("closed", successor, closing.handover)) {
    throw new Refusal("other-genesis");
  }
  // The successor's hash covers that of `closed`, and so its keys.
  if (closed.closings.get(successor) !== written) checkSeal(closed, closing.seal);
  closed.closings.set(successor, written);
}

/**
 * This epoch, and then each before it.
 * @type {(epoch: Epoch) => Epoch[]}
 */
function ancestry(epoch) {
  const [own, links] = [epoch.links.at(-1), epoch.links.slice(0, -1)];
  const keys = own && exchanged(epoch.keys, own.came, own.left);
  if (!keys) return [epoch];
  const [number, isCarried] = [links.at(-1)?.epoch ?? 1, !links.at(-1)?.closing];
  return [epoch, ...ancestry({ ...epoch, hash: own.predecessor, number, keys, links, isCarried })];
}

/**
 * Checks a link that leads to a known epoch, so that a proof holds nothing unchecked.
 * @type {(known: Epoch[], link: Link) => void}
 */
function recognize(known, link) {
  const at = known.findIndex((it) => it.number === link.epoch);
  const own = known[at]?.links.at(-1);
  const isOwn = own && formats.link.write({ ...own, closing: link.closing }) === formats.link.write(link);
  if (own && !isOwn && link.closing && isSignedBy(known[at + 1], link)) throw new Refusal("rival-link");
  if (!isOwn || known[at].isCarried !== !link.closing) throw new Refusal("other-genesis");
  if (link.closing) checkClosing(known[at + 1], link.closing, known[at].hash);
}

/** @type {(epoch: Epoch, link: Link) => Epoch} */
function follow(epoch, link) {
  const keys = exchanged(epoch.keys, link.left, link.came);
  if (!keys || link.predecessor !== epoch.hash || link.epoch !== epoch.number + 1) throw new Refusal("other-genesis");
  const hash = successorHash(link, keys);
  if (link.closing) {
    checkClosing(epoch, link.closing, hash);
  } else if (!epoch.isFirstRelease || !areSame(keys, epoch.keys)) {
    // Version 1 cannot name a successor, so its own keys vouch for one by signing under it.
    throw new Refusal("other-genesis");
  }
  return { ...epoch, hash, number: link.epoch, keys, links: [link], isFirstRelease: false, isCarried: !link.closing };
}

/** @type {(closed: Epoch | undefined, link: Link) => boolean} */
function isSignedBy(closed, link) {
  try {
    return Boolean(closed && follow(closed, link));
  } catch (error) {
    if (error instanceof Refusal) return false;
    throw error;
  }
}

/**
 * Whether `trusted` was carried over from the network of `proof`, and without its block.
 * @type {(trusted: Epoch, proof: Proof) => boolean}
 */
export function hasLeftBehind({ tips, links }, { genesis, header, ruling }) {
  if (!tips || links[0].predecessor !== genesis) return false;
  const tip = tips.get(header.chain);
  return !tip || (header.number >= tip.number && ruling.block !== tip.id);
}

/**
 * The epoch whose validators must have signed `proof`. Links alone prove nothing.
 * @type {(trusted: Epoch, proof: {genesis: string, links: Link[]}) => Epoch}
 */
export function epochOf(trusted, { genesis, links }) {
  if (links.some((link, at) => link.epoch !== links[0].epoch + at)) throw new Refusal("other-genesis");
  const known = ancestry(trusted);
  let newest = trusted;
  for (const link of links) {
    if (link.epoch <= trusted.number) recognize(known, link);
    else newest = follow(newest, link);
  }
  const [found, last] = [[newest, ...known].find((it) => it.hash === genesis), links.at(-1)];
  if (!found || (last && last.epoch !== found.number)) throw new Refusal("other-genesis");
  return found;
}
