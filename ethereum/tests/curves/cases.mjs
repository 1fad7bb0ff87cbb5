// Inputs for `curve`, each with the output that it must give, or null. `precompile` is the same in Ethereum's form.
import assert from "node:assert/strict";
import { hash } from "node:crypto";
import { bls1, bls2, bn1, bn2, hex, inverse, mod, p256 } from "./arithmetic.mjs";

const [P256, BN_ADD, BN_MUL, BN_PAIRING, G1_ADD, G2_ADD, G1_SUM, G2_SUM, BLS_PAIRING, TO_G1, TO_G2, KZG] = Array(12).keys();
const [MAX, MOST_BYTES] = [2n ** 256n - 1n, 512 << 10];
let draws = 0;
const random = () => BigInt(`0x${hash("sha256", `${draws++}`)}`);
const pick = (list) => list[Number(random() % BigInt(list.length))];
const scalars = ({ order }) => [0n, 1n, 2n, order - 1n, order, order + 1n, 2n * order, 2n ** 128n, 2n ** 255n, MAX, random()];

/** A call from its parts. Those of 48 bytes or a multiple are elements, which Ethereum pads. */
function call(operation, parts, output) {
  const pad = (part) => (part.length % 96 ? part : part.replace(/.{96}/g, (element) => element.padStart(128, "0")));
  const answer = output?.length === 2 ? output.padStart(64, "0") : output && pad(output);
  return { operation, input: parts.join(""), output, precompile: [parts.map(pad).join(""), answer] };
}

/** Spellings that are no point: a coordinate that is not reduced, has a flag set, is one off, or is zero. */
function misspelt(group, point) {
  const [numbers, top] = [group.numbers(point), 2n ** BigInt(8 * group.size)];
  return numbers.flatMap((number, at) =>
    [number + group.p, number + top / 2n, number + top / 4n, number + top / 8n, number + 1n, 0n, top - 1n]
      .filter((other) => other < top && other !== number)
      .map((other) => numbers.with(at, other).map((it) => hex(it, group.size)).join("")));
}

const malformed = (group) => [group.generator, null].flatMap((point) => misspelt(group, point));

/** Points of the curve outside the subgroup, also of small order, and such a one added to a good one. */
function outsiders(group) {
  const small = [3n, 11n, 13n, 23n, 10069n].filter((prime) => group.cofactor % prime === 0n).map((prime) => {
    const rest = group.cofactor / (group.cofactor % prime ** 2n ? prime : prime ** 2n);
    return group.times(group.from(7n), rest * group.order);
  });
  const all = group.cofactor === 1n ? [] : [group.from(0n), group.from(9n), ...small.filter(Boolean)];
  return [...all, ...all.map((point) => group.plus(point, group.generator))];
}

const refused = (group) => [...malformed(group), ...outsiders(group).map(group.spell)];
const multiples = (group) => [0n, 1n, 2n, group.order - 1n, group.order - 2n, random()].map((n) => [n, group.times(group.generator, n)]);

function* additions(operation, group) {
  const points = [...multiples(group).map(([, point]) => point), ...outsiders(group)];
  for (const u of points) for (const v of [...points, group.minus(u)]) yield call(operation, [u, v].map(group.spell), group.spell(group.plus(u, v)));
  for (const bad of malformed(group)) for (const good of points.slice(0, 2).map(group.spell)) yield* [[bad, good], [good, bad]].map((both) => call(operation, both, null));
}

/** The library changes its method with the number of terms. Few distinct points make its buckets double and cancel. */
function* sums(operation, group, counts) {
  const [points, factors] = [multiples(group), scalars(group)];
  const sum = (terms) => {
    const total = mod(terms.reduce((total, [[n], factor]) => total + n * factor, 0n), group.order);
    return call(operation, terms.flatMap(([[, point], factor]) => [group.spell(point), hex(factor)]), group.spell(group.times(group.generator, total)));
  };
  for (const point of points) for (const factor of factors) yield sum([[point, factor]]);
  for (const count of counts) {
    const of = (term) => sum(Array.from({ length: count }, (_, at) => term(at)));
    yield* [of(() => [points[0], MAX]), of(() => [points[1], MAX]), of((at) => [points[at % 2 ? 1 : 3], factors.at(-1)]), of(() => [pick(points), random()])];
    for (let turn = 0; turn < (count < 100 ? 6 : 1); turn++) yield of(() => [pick(points), pick(factors)]);
  }
  for (const bad of refused(group)) for (const factor of [0n, 1n, group.order]) yield call(operation, [bad, hex(factor)], null);
}

function* pairings(operation, g1, g2) {
  const [lefts, rights] = [multiples(g1), multiples(g2)];
  for (const count of [0, 1, 2, 3, 4, 14, 15, 16, 31, 32, 33, 300]) {
    const pairs = Array.from({ length: count }, () => [pick(lefts), pick(rights)]);
    const total = pairs.reduce((total, [[m], [n]]) => total + m * n, 0n);
    const parts = pairs.flatMap(([[, u], [, v]]) => [g1.spell(u), g2.spell(v)]);
    for (const off of [0n, 1n]) yield call(operation, [...parts, g1.spell(g1.times(g1.generator, mod(off - total, g1.order))), g2.spell(g2.generator)], off ? "00" : "01");
  }
  for (const bad of refused(g1)) for (const good of [null, g2.generator]) yield call(operation, [bad, g2.spell(good)], null);
  for (const bad of refused(g2)) for (const good of [null, g1.generator]) yield call(operation, [g1.spell(good), bad], null);
}

function* signatures() {
  const { order, generator } = p256;
  const verify = (digest, r, s, key, valid) => {
    const input = hex(digest) + hex(r) + hex(s) + key;
    return { operation: P256, input, output: valid ? "" : null, precompile: [input, valid ? hex(1) : ""] };
  };
  // Any nonce's point has a key that signs with it. The x of the second and third is over the order, and that of the last is tiny.
  for (const point of [p256.times(generator, random()), p256.from(order + 1n), p256.from(p256.p - 99n), p256.from(1n)]) {
    for (const digest of [0n, 1n, order, MAX, random()]) {
      for (const s of [1n, order - 1n, random() % order]) {
        const r = point[0][0] % order;
        const key = p256.times(p256.plus(p256.times(point, s), p256.minus(p256.times(generator, digest))), inverse(r, order));
        const others = [[r, order - s, true], [r, s, true], [r + order, s], [r, s + order], [0n, s], [r, 0n], [order, s], [r + 1n, s]];
        for (const [r, s, valid] of others.filter(([r, s]) => r <= MAX && s <= MAX)) yield verify(digest, r, s, p256.spell(key), valid);
      }
    }
  }
  // With a digest of zero, anybody can sign for any key.
  for (const key of [generator, p256.from(0n), p256.from(1n)]) {
    const r = p256.plus(key, key)[0][0] % order;
    for (const [at, spelt] of [p256.spell(key), p256.spell(null), ...misspelt(p256, key)].entries()) yield verify(0n, r, mod(r * inverse(2n, order), order), spelt, at === 0);
  }
  yield verify(order - 1n, 1n, 1n, p256.spell(generator), false);
  yield verify(generator[0][0], generator[0][0], 1n, p256.spell(null), false);
}

const compressed = (point) => (point ? hex(point[0][0] + (point[1][0] > bls1.p / 2n ? 5n : 4n) * 2n ** 381n, 48) : hex(6n << 381n, 48));

/** Constant polynomials, whose proof is infinity. */
function* openings() {
  const open = (z, y, commitment, proof, valid) => {
    const input = hex(z) + hex(y) + commitment + proof;
    const versioned = `01${hash("sha256", Buffer.from(commitment, "hex")).slice(2)}`;
    return { operation: KZG, input, output: valid ? "" : null, precompile: [versioned + input, valid ? hex(4096) + hex(bls1.order) : null] };
  };
  const flagged = (text) => Array.from({ length: 8 }, (_, flags) => hex((BigInt(`0x${text}`) % 2n ** 381n) + (BigInt(flags) << 381n), 48));
  const variants = (point) => [...flagged(compressed(point)), hex(BigInt(`0x${compressed(point)}`) + bls1.p, 48).slice(-96), ...outsiders(bls1).slice(0, 4).map((it) => compressed(bls1.plus(it, point)))].filter((it) => it !== compressed(point));
  for (const y of scalars(bls1)) {
    const point = bls1.times(bls1.standard, y);
    for (const z of scalars(bls1)) yield open(z, y, compressed(point), compressed(null), z < bls1.order && y < bls1.order);
    for (const other of variants(point)) yield open(1n, y, other, compressed(null), false);
    for (const other of variants(null)) yield open(1n, y, compressed(point), other, false);
  }
}

function* maps() {
  for (const bad of [bls1.p, bls1.p + 1n, 2n ** 381n, 2n ** 383n].map((number) => hex(number, 48))) {
    yield* [call(TO_G1, [bad], null), call(TO_G2, [bad, hex(0, 48)], null), call(TO_G2, [hex(0, 48), bad], null)];
  }
}

export function cases() {
  for (const group of [p256, bn1, bn2, bls1, bls2]) assert(group.generator && !group.times(group.generator, group.order));
  const counts = [2, 3, 4, 7, 8, 16, 31, 32, 33, 64, 129];
  const all = [
    ...signatures(), ...additions(BN_ADD, bn1), ...sums(BN_MUL, bn1, []), ...pairings(BN_PAIRING, bn1, bn2), ...additions(G1_ADD, bls1), ...additions(G2_ADD, bls2),
    ...sums(G1_SUM, bls1, [...counts, 4096]), ...sums(G2_SUM, bls2, [...counts, 1024]), ...pairings(BLS_PAIRING, bls1, bls2), ...maps(), ...openings(),
  ];
  const good = all.filter((it) => it.output !== null && it.input.length < 2000).filter((_, at) => at % 5 === 0);
  const resized = good.flatMap(({ operation, input }) => [input.slice(2), `${input}00`].map((input) => ({ operation, input, output: null })));
  // No transaction has the gas for more.
  return [...all.map((it) => (it.input.length > 200_000 ? { ...it, precompile: undefined } : it)), ...resized];
}

/** Pairs of a name and a call. */
export function costliest() {
  const point = (group) => group.spell(group.times(group.generator, random()));
  const [dense, commitment] = [hex(bls1.order / 3n), compressed(bls1.standard)];
  const many = (name, operation, item) => [1, 2, 31, 32, operation === BN_PAIRING ? 512 : Math.floor(MOST_BYTES / (item.length / 2))].map((count) => [`${name} of ${count}`, call(operation, Array(count).fill(item))]);
  return [
    ["p256", [...signatures()].findLast((it) => it.output === "" && !it.input.startsWith("00"))],
    ["bn254 add", call(BN_ADD, [point(bn1), point(bn1)])],
    ["bn254 mul", call(BN_MUL, [point(bn1), hex(random())])],
    ...many("bn254 pairing", BN_PAIRING, point(bn1) + point(bn2)),
    ["bls g1 add", call(G1_ADD, [point(bls1), point(bls1)])],
    ["bls g2 add", call(G2_ADD, [point(bls2), point(bls2)])],
    ...many("bls g1 sum", G1_SUM, point(bls1) + hex(MAX - random() / 8n)),
    ...many("bls g2 sum", G2_SUM, point(bls2) + hex(MAX - random() / 8n)),
    ...many("bls pairing", BLS_PAIRING, point(bls1) + point(bls2)),
    ["bls map to g1", call(TO_G1, [hex(random(), 48)])],
    ["bls map to g2", call(TO_G2, [hex(random(), 48), hex(random(), 48)])],
    ["kzg", call(KZG, [dense, dense, commitment, commitment])],
  ];
}
