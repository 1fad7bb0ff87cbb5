// From a genesis file to the epoch that it founds.

import { hexToBytes } from "@noble/hashes/utils.js";
import { digest, parseJson, u32 } from "./codec.mjs";
import { CARRIED_EPOCH, difference, isValidatorSet, MAX_VALIDATORS, successorHash } from "./epochs.mjs";
import * as formats from "./formats.mjs";
import { Refusal, refusing } from "./refusal.mjs";
import { blsKey, holdTheirKeys, Keyring, repeatsAKey } from "./signatures.mjs";

/** @import {Source} from "./codec.mjs" */
/** @import {Epoch} from "./epochs.mjs" */
/** @import {Genesis} from "./formats.mjs" */
/** @typedef {[Pick<Genesis, "validators" | "beacon_key">, Partial<Epoch> & {hash: string}]} Read */

/** @type {(holds: unknown, otherwise: string) => void} */
function ensure(holds, otherwise) {
  if (!holds) throw new Error(otherwise);
}

/** @type {(source: Source) => Read} */
function readFirstRelease(source) {
  const genesis = formats.firstGenesis.read(source);
  // The same bytes could else be read without `least_checkers`, and with another number of validators.
  const ending = new DataView(hexToBytes(genesis.registrar).buffer).getUint32(28, true);
  const isUnique = genesis.params.least_checkers === formats.UNSTATED_CHECKERS || ending > MAX_VALIDATORS;
  ensure(isUnique, "with this registrar's key another genesis could have the same hash");
  return [genesis, { hash: digest("genesis", formats.firstGenesis.write(genesis)), isFirstRelease: true }];
}

/** @type {(source: Source) => Read} */
function readCurrent(source) {
  const genesis = formats.genesis.read(source);
  const [{ follows, validators }, written] = [genesis, formats.genesis.write(genesis)];
  const isOld = genesis.version < 4;
  if (!follows) return [genesis, { hash: digest("genesis", written), linesSince: isOld ? Infinity : 1 }];
  const { epoch, predecessor, version_since: since, seats, opening } = follows;
  ensure(
    since === null ? isOld : !isOld && since >= 1 && since <= epoch,
    "it must say since which epoch its network has version 4 or later, if it has such a version",
  );
  const former = seats?.predecessor_keys ?? validators;
  ensure(
    isValidatorSet(former) && (seats ? epoch >= 2 : epoch === CARRIED_EPOCH && !opening.awaited),
    "it does not say rightly which epoch it follows",
  );
  ensure(follows.predecessor_apis.length === former.length, "it must give one URL for each earlier validator");
  const link = {
    epoch,
    predecessor,
    rest: digest("successor", written, formats.seats.write(seats), since === null ? "" : u32.write(since)),
    opening: digest("opening", formats.opening.write(opening)),
    left: difference(former, validators),
    came: difference(validators, former),
    closing: null,
  };
  const links = [...(opening.awaited?.links ?? []), link];
  const tips = seats ? undefined : new Map(opening.chains.map((it) => [it.name, it.tip]));
  const [hash, linesSince] = [successorHash(link, validators), since ?? Infinity];
  return [genesis, { hash, number: epoch, links, linesSince, isCarried: !seats, tips }];
}

/**
 * No proof may be verified against it before its keys have passed `checkKeys`.
 * @type {(file: string | Uint8Array) => Omit<Epoch, "keys"> & {keys: Genesis["validators"]}}
 */
export function readUnchecked(file) {
  return refusing("genesis", () => {
    const { plain, ...json } = parseJson(file);
    const { version } = plain;
    ensure(
      typeof version !== "number" || [1, 2, 3, 4, 5].includes(version),
      `it has format version ${version}, and this software reads only 1 to 5`,
    );
    const read = version === 1 ? readFirstRelease : readCurrent;
    const [{ validators: keys, beacon_key }, own] = read({ ...json, path: "", isExact: false });
    ensure(isValidatorSet(keys), `it must list 4 to ${MAX_VALIDATORS} validators, in order of identity key`);
    ensure(!repeatsAKey(keys), "a voting key is repeated");
    blsKey(beacon_key);
    const keyring = new Keyring();
    return {
      number: 1,
      links: [],
      linesSince: Infinity,
      isFirstRelease: false,
      isCarried: false,
      ...own,
      keys,
      keyring,
      closings: new Map(),
    };
  });
}

/** @type {(members: Genesis["validators"], keyring: Keyring) => void} */
export function checkKeys(members, keyring) {
  refusing("genesis", () =>
    ensure(holdTheirKeys(members, keyring), "a validator has not proven that it holds its voting key"),
  );
}

/**
 * Reads a genesis, and checks that each validator holds its key. Keep the result for all proofs.
 *
 * `checkedHash` is the hash of a genesis that has passed that check before. The file must then have
 * that hash, and the check is left out.
 * @param {string | Uint8Array} file
 * @param {{checkedHash?: string}} [options]
 * @returns {Epoch}
 * @throws {import("./refusal.mjs").Refusal}
 */
// `checkedHash` saves most of the time among hundreds of validators. It is off because only the caller
// knows what it has checked. Turn it on in a page or a script that is built for one network. See
// `journal/decisions/reads/a-second-verifier.md`.
export function readGenesis(file, { checkedHash } = {}) {
  const epoch = readUnchecked(file);
  if (checkedHash === undefined) checkKeys(epoch.keys, epoch.keyring);
  else if (checkedHash !== epoch.hash) throw new Refusal("genesis", `its hash is ${epoch.hash}`);
  return epoch;
}
