// A proof and a genesis, field by field. `docs/proofs.md` gives the same in words.

import {
  blob,
  boolean,
  bytes,
  digest,
  list,
  omitted,
  oneOf,
  only,
  option,
  pair,
  string,
  struct,
  u8,
  u16,
  u32,
  u64,
  unhashed,
} from "./codec.mjs";

/** @import {Type, Value} from "./codec.mjs" */
/** @typedef {Value<typeof header>} Header */
/** @typedef {Value<typeof seal>} Seal */
/** @typedef {Value<typeof keys>} Keys */
/** @typedef {Value<typeof link>} Link */
/** @typedef {Value<typeof closing>} Closing */
/** @typedef {Value<typeof proof>} Proof */
/** @typedef {Value<typeof quickProof>} QuickProof */
/** @typedef {Value<typeof member>} Member */
/** @typedef {Value<typeof genesis>} Genesis */

const OPEN = true;
const [hash, identity, blsKey, blsSignature] = [32, 32, 96, 48].map(bytes);
const name = only(string, "a chain's name", (it) => /^[A-Za-z0-9_-]{1,40}$/.test(it));

/** @type {<T>(most: number, item: Type<T>) => Type<T[]>} */
const atMost = (most, item) => only(list(item), `at most ${most} items`, (it) => it.length <= most);

/** @type {Type<number>} */
const partCount = {
  read: only(u8, "from 1 to 8", (count) => count >= 1 && count <= 8).read,
  write: (count) => u8.write(count - 1),
};

const mail = struct({
  parent_mailbox: hash,
  mailbox: hash,
  body: hash,
  time_ms: u64,
  until_ms: option(u64),
  epoch: option(u32),
  opens: atMost(2, name),
  to: atMost(32, bytes(4)),
});

const firstFields = {
  chain: name,
  number: u64,
  parent: hash,
  parent_head: hash,
  head: hash,
  rules: hash,
  bundle_bytes: u32,
  chunk_root: hash,
};
const laterFields = {
  cpu_ms: omitted(option(u32), null),
  parts: omitted(partCount, 1),
  mail: omitted(option(mail), null),
};
const NO_LINE = "0".repeat(64);
const lineFields = { parent_line: omitted(hash, NO_LINE), line: omitted(hash, NO_LINE) };
const headerFields = struct({ ...firstFields, ...laterFields, ...lineFields }, OPEN);

/**
 * Whether it is of versions 1 to 3 of the genesis.
 * @type {(it: Value<typeof headerFields>) => boolean}
 */
export const isOld = (it) => it.parent_line === NO_LINE && it.line === NO_LINE;

/** @type {typeof headerFields} */
const header = {
  read: headerFields.read,
  write(it) {
    const { cpu_ms, parts, mail } = laterFields;
    const lines = isOld(it) ? "" : u8.write(2) + struct(lineFields).write(it);
    return struct({ ...firstFields, cpu_ms, parts }).write(it) + lines + mail.write(it.mail);
  },
};

/**
 * The bytes that its id is the hash of.
 * @type {(it: Header) => string}
 */
export function hashedBytes(it) {
  const isPlain = isOld(it) && it.cpu_ms === null && it.parts === 1 && it.mail === null;
  return isPlain ? struct(firstFields).write(it) : header.write(it);
}

/** @type {(it: Header) => string} */
export const blockId = (it) => digest("header", hashedBytes(it));

const kind = oneOf("final", "invalid", "upheld", "orphaned", "lapsed", "cleared", "convicted");
export const ruling = struct({ block: hash, serial: u64, kind, dropped: u64 });
export const relayHeader = struct(
  { height: u64, view: u64, parent: hash, time_ms: u64, entries: hash, state: hash, rulings: hash },
  OPEN,
);
const seal = struct({ headers: list(relayHeader), finalization: blob });

export const keys = list(struct({ identity, voting: blsKey }));
export const closing = struct({ handover: hash, seal });
export const link = struct({
  epoch: u32,
  predecessor: hash,
  rest: hash,
  opening: hash,
  left: keys,
  came: keys,
  closing: option(closing),
});

const anchor = struct({
  genesis: hash,
  descendants: list(header),
  index: u32,
  path: list(hash),
  readers: hash,
  state: hash,
  seal,
  links: list(link),
});

/** @type {(it: Header) => string} */
export const arrivedLeaf = (it) => digest("arrived", name.write(it.chain), u64.write(it.number), blockId(it));

export const proof = struct({
  version: u8,
  genesis: hash,
  header,
  ruling,
  index: u32,
  path: list(hash),
  seal,
  links: unhashed(omitted(list(link), [])),
  anchor: unhashed(omitted(option(anchor), null)),
});

export const QUICK_VERSION = 3;

export const quickProof = struct({
  version: u8,
  genesis: hash,
  header,
  signers: blob,
  signature: blsSignature,
  links: omitted(list(link), []),
});

const limits = struct({ fuel: u64, memory_bytes: u64, bundle_bytes: u32 }, OPEN);
const rules = struct({ module: blob, limits }, OPEN);
const reservation = struct({ cpu_ms: u32, mean_cpu_ms: option(u32), mean_bundle_bytes: option(u32) });
const owned = { name, owner: identity, producers: list(identity) };
const pace = { interval_ms: u32, burst: u32, module_quota: u32 };

const member = struct({
  identity,
  voting: blsKey,
  possession: blsSignature,
  beacon: blsKey,
  address: unhashed(string),
  api: unhashed(string),
});
const members = { registrar: identity, validators: list(member), beacon_key: blsKey };

const params = {
  pace_ms: u32,
  patience_ms: u32,
  period_heights: u64,
  retention_ms: u64,
  caps: limits,
  module_bytes: u32,
  total_module_bytes: u32,
};

const inheritedChain = struct({
  ...owned,
  suspects: list(identity),
  allowance: struct({ limits, reservation, ...pace }, OPEN),
  sequence: u64,
  registrar_sequence: u64,
  suspended: boolean,
  tip: struct({ number: u64, id: hash, head: hash }, OPEN),
  proof: option(proof),
  rules: list(pair(u64, rules)),
  upload: list(struct({ module: hash, module_bytes: u32, offset: u32, bytes: blob }, OPEN)),
  invalid: list(pair(u64, hash)),
});

export const opening = struct({
  height: u64,
  time_ms: u64,
  chains: list(inheritedChain),
  disabled: list(struct({ validator: u16, evidence: string })),
  awaited: option(
    struct({ records: hash, disabled: blob, absences: u16, randomness: hash, retention_ms: u64, links: list(link) }),
  ),
});

export const seats = option(struct({ predecessor_keys: keys, was: list(option(u16)) }));

const follows = struct({
  epoch: u32,
  predecessor: hash,
  version_since: option(u32),
  predecessor_apis: list(string),
  seats,
  opening,
  records: omitted(blob, ""),
  revival: option(seal),
  forebear: option(struct({ apis: list(string), until_ms: u64 })),
  shares: option(
    struct({ attempt: hash, locks: list(struct({ dealer: u16, ephemeral: blsKey, revealed: blob })), sums: blob }),
  ),
});

export const genesis = struct({
  version: u8,
  nonce: hash,
  params: struct({ ...params, machines: struct({ workers: u32, link_mbit: u32, blocks_per_s: u32 }) }),
  ...members,
  chains: list(struct({ ...owned, rules, reservation, ...pace, first_head: hash }, OPEN)),
  follows: unhashed(option(follows)),
});

export const UNSTATED_CHECKERS = 48;

/** @type {Type<number>} */
const leastCheckers = {
  read: omitted(u32, UNSTATED_CHECKERS).read,
  write: (count) => (count === UNSTATED_CHECKERS ? "" : u32.write(count)),
};

export const firstGenesis = struct({
  version: u8,
  nonce: hash,
  params: struct({ ...params, approval_span_ms: u32, idle_blocks: u32, least_checkers: leastCheckers }),
  ...members,
  chains: list(struct({ ...owned, rules, ...pace, first_head: hash }, OPEN)),
});
