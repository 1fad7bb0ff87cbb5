// Types that are read from JSON and hashed as Borsh. Bytes are held as lower-case hex, which compares
// and sorts as they do.
//
// `JSON.parse` rounds large numbers and hides a repeated member, so values are read from a syntax tree.

import { parse } from "@humanwhocodes/momoa";
import { numberToBytesLE } from "@noble/curves/utils.js";
import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

/** @typedef {import("@humanwhocodes/momoa").ValueNode} Node */
/**
 * If `isExact`, only the spelling that servers write is taken. `node` is absent if its member is.
 * @typedef {{text: string, node: Node | undefined, path: string, isExact: boolean}} Source
 */
/**
 * @template T
 * @typedef {{read(source: Source): T, write(value: T): string}} Type
 */
/**
 * @template C
 * @typedef {C extends Type<infer T> ? T : never} Value
 */

/** @type {(source: Source, expected: string) => never} */
function fail({ node, path }, expected) {
  throw new Error(`${path || "it"} ${node ? `must be ${expected}` : "is missing"}`);
}

/**
 * @param {string | Uint8Array} file Text, or bytes in UTF-8 or in what a byte order mark names.
 * @returns {{text: string, node: Node, plain: Record<string, unknown>}}
 */
export function parseJson(file) {
  const mark = typeof file === "string" ? "" : bytesToHex(file.subarray(0, 2));
  const decoder = new TextDecoder({ fffe: "utf-16le", feff: "utf-16be" }[mark], { fatal: true });
  const text = typeof file === "string" ? file.replace(/^\uFEFF/, "") : decoder.decode(file);
  if (text.trim() === "") throw new Error("the input is empty");
  return { plain: JSON.parse(text) ?? {}, node: parse(text).body, text };
}

/** @type {(size: number) => Type<bigint>} */
const unsigned = (size) => ({
  read(source) {
    const { node, text } = source;
    const digits = node?.type === "Number" ? text.slice(node.loc.start.offset, node.loc.end.offset) : "";
    const fits = /^\d{1,20}$/.test(digits) && BigInt(digits) < 1n << BigInt(8 * size);
    return fits ? BigInt(digits) : fail(source, `a whole number of ${8 * size} bits`);
  },
  write: (value) => bytesToHex(numberToBytesLE(value, size)),
});

/**
 * The values of `inner` that `to` does not turn into `undefined`.
 * @type {<A, B>(inner: Type<A>, expected: string, to: (a: A) => B | undefined, from: (b: B) => A) => Type<B>}
 */
const mapped = (inner, expected, to, from) => ({
  read: (source) => to(inner.read(source)) ?? fail(source, expected),
  write: (value) => inner.write(from(value)),
});

/** @type {<T>(inner: Type<T>, expected: string, test: (value: T) => boolean) => Type<T>} */
export const only = (inner, expected, test) =>
  mapped(
    inner,
    expected,
    (it) => (test(it) ? it : undefined),
    (it) => it,
  );

export const u64 = unsigned(8);
export const [u8, u16, u32] = [1, 2, 4].map((size) => mapped(unsigned(size), "", Number, (it) => BigInt(it)));

/** @type {Type<boolean>} */
export const boolean = {
  read: (source) => (source.node?.type === "Boolean" ? source.node.value : fail(source, "true or false")),
  write: (value) => (value ? "01" : "00"),
};

/** @type {Type<string>} */
export const string = {
  read: (source) => (source.node?.type === "String" ? source.node.value : fail(source, "a string")),
  write: (value) => blob.write(bytesToHex(utf8ToBytes(value))),
};

/** @type {(size?: number) => Type<string>} */
export const bytes = (size) => ({
  read(source) {
    const given = string.read(source);
    const hex = source.isExact ? given : given.toLowerCase().replace(size ? /^0x/ : "", "");
    const fits = !/[^0-9a-f]/.test(hex) && (size ? hex.length === 2 * size : hex.length % 2 === 0);
    return fits ? hex : fail(source, `${size ?? "whole"} bytes as hex in lower case, without 0x`);
  },
  write: (value) => (size ? value : u32.write(value.length / 2) + value),
});

export const blob = bytes();

/** @type {(...names: string[]) => Type<string>} */
export const oneOf = (...names) => ({
  read: only(string, `one of ${names.join(", ")}`, (name) => names.includes(name)).read,
  write: (name) => u8.write(names.indexOf(name)),
});

/** @type {(source: Source) => Source[]} */
function items(source) {
  if (source.node?.type !== "Array") return fail(source, "a list");
  return source.node.elements.map(({ value }, at) => ({ ...source, node: value, path: `${source.path}/${at}` }));
}

/** @type {<T>(item: Type<T>) => Type<T[]>} */
export const list = (item) => ({
  read: (source) => items(source).map((it) => item.read(it)),
  write: (values) => u32.write(values.length) + values.map((it) => item.write(it)).join(""),
});

/** @type {<A, B>(first: Type<A>, second: Type<B>) => Type<[A, B]>} */
export const pair = (first, second) => ({
  read(source) {
    const both = items(source);
    return both.length === 2 ? [first.read(both[0]), second.read(both[1])] : fail(source, "a pair");
  },
  write: ([a, b]) => first.write(a) + second.write(b),
});

/** @type {<T>(inner: Type<T>) => Type<T | null>} */
export const option = (inner) => ({
  read: (source) => (source.node?.type === "Null" || !(source.node || source.isExact) ? null : inner.read(source)),
  write: (value) => (value === null ? "00" : `01${inner.write(value)}`),
});

/**
 * A member that JSON leaves out when it has its `usual` value.
 * @type {<T>(inner: Type<T>, usual: NoInfer<T>) => Type<T>}
 */
export const omitted = (inner, usual) => ({
  read(source) {
    if (!source.node) return structuredClone(usual);
    const value = inner.read(source);
    return source.isExact && inner.write(value) === inner.write(usual) ? fail(source, "left out") : value;
  },
  write: inner.write,
});

/** @type {<T>(inner: Type<T>) => Type<T>} */
export const unhashed = (inner) => ({ read: inner.read, write: () => "" });

/**
 * @template {Record<string, Type<unknown>>} F
 * @param {F} fields In the order in which they are hashed.
 * @param {boolean} [isOpen] Whether a genesis may have other members here.
 * @returns {Type<{[K in keyof F]: Value<F[K]>}>}
 */
export function struct(fields, isOpen = false) {
  const all = Object.entries(fields);
  return {
    read(source) {
      if (source.node?.type !== "Object") return fail(source, "an object");
      /** @type {Map<string, Node>} */
      const given = new Map();
      for (const member of source.node.members) {
        const name = member.name.type === "String" ? member.name.value : member.name.name;
        const belongs = Object.hasOwn(fields, name) ? !given.has(name) : isOpen && !source.isExact;
        if (!belongs) throw new Error(`the member ${source.path}/${name} is repeated, or does not belong`);
        given.set(name, member.value);
      }
      const values = all.map(([name, type]) => [
        name,
        type.read({ ...source, node: given.get(name), path: `${source.path}/${name}` }),
      ]);
      return Object.fromEntries(values);
    },
    write: (value) => all.map(([name, type]) => type.write(value[name])).join(""),
  };
}

/**
 * Hashes written values under `kind`, so that values of different kinds never share a hash.
 * @type {(kind: string, ...written: string[]) => string}
 */
export const digest = (kind, ...written) => bytesToHex(blake3(hexToBytes(string.write(kind) + written.join(""))));
