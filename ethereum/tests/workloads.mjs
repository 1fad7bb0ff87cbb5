// The slowest ways to spend gas that we know. Each is the code of a creation, which loops until its gas is nearly gone.
import { generateKeyPairSync, hash as digest, sign } from "node:crypto";
import * as viem from "viem";

const hex = (number, size = 32) => BigInt(number).toString(16).padStart(2 * size, "0");
const push = (number) => `7f${hex(number)}`;
const [MAX, PRIME] = [viem.maxUint256, viem.maxUint256 - 188n];
/** The generators of BN254's two groups. */
const BN_G1 = hex(1) + hex(2);
const BN_G2 = ["198e9393920d483a7260bfb731fb5d25f1aa493335a9e71297e485b7aef312c2", "1800deef121f1e76426a00665e5c4479674322d4f75edadd46debd5cd992f6ed",
  "090689d0585ff075ec9e99ad690c3395bc4b313370b38ef355acdadcd122975b", "12c85ea5db8c6deb4aab71808dcb408fe3d1e7690c43d37b4ce6cc0166fa7daa"].join("");

/** Copies `input` to memory, runs `before`, and repeats `body` while it has more than `margin` gas. Then `after`. */
function loop(body, { before = "", after = "", input = "", margin = 20_000 } = {}) {
  const start = 8 + before.length / 2;
  const turn = `5b${body}63${hex(margin, 4)}5a1161${hex(start, 2)}57${after}00`;
  return `0x61${hex(input.length / 2, 2)}61${hex(start + turn.length / 2, 2)}5f39${before}${turn}${input}`;
}

const opcodes = (body, ...operands) => loop(body.repeat(100), { before: operands.map(push).join(""), margin: 250_000 });

/** It stores the hash of the last output. A call that fails spends all of its `gas`. */
const calls = (address, input, gas = 1_000_000) =>
  loop(`5f5f61${hex(input.length / 2, 2)}5f61${hex(address, 2)}63${hex(gas, 4)}fa50`, { input, after: "3d5f5f3e3d5f205f55", margin: gas + 50_000 });

export function p256() {
  const { privateKey, publicKey } = generateKeyPairSync("ec", { namedCurve: "P-256" });
  const signature = sign("sha256", Buffer.from("x"), { key: privateKey, dsaEncoding: "ieee-p1363" });
  return viem.toHex(Buffer.concat([digest("sha256", "x", "buffer"), signature, publicKey.export({ type: "spki", format: "der" }).subarray(-64)]));
}

function modexp(size, exponent, last = "43") {
  return calls(5, hex(size) + hex(exponent.length / 2) + hex(size) + "a7".repeat(size) + exponent + "ff".repeat(size - 1) + last);
}

/** Pairs of a name and the code. */
export async function workloads(net) {
  const ask = async (address, input) => (await net.ask("eth_call", { to: `0x${hex(address, 20)}`, data: `0x${input}` })).slice(2);
  const [g1, g2, other] = [await ask(0x10, hex(5, 64)), await ask(0x11, hex(5, 128)), await ask(0x10, hex(6, 64))];
  const [dense, twice] = ["2b".padEnd(64, "a7"), await ask(6, BN_G1 + BN_G1)];
  const compressed = (0x80 | parseInt(g1.slice(32, 34), 16)).toString(16) + g1.slice(34, 128);
  const versioned = `01${digest("sha256", Buffer.from(compressed, "hex")).slice(2)}`;
  const signature = viem.parseSignature(await net.client(0).account.sign({ hash: `0x${dense}` }));
  return Object.entries({
    jumpdest: opcodes("5b"),
    "push and pop": opcodes("5f50"),
    mul: opcodes("8102", MAX - 4n, PRIME),
    div: opcodes("81810450", MAX >> 60n, PRIME),
    smod: opcodes("81810750", MAX >> 130n, PRIME >> 1n),
    addmod: opcodes("8281830850", MAX >> 70n, MAX, PRIME),
    mulmod: opcodes("8281830950", PRIME, MAX - 4n, MAX - 999n),
    exp: opcodes("81810a50", MAX, PRIME),
    keccak: opcodes("5f5f2050"),
    "keccak of 4 kB": opcodes("805f2050", 4096),
    mcopy: opcodes("805f815e", 8192),
    tstore: opcodes("5a805d"),
    sload: opcodes("5f5450"),
    balance: opcodes("303150"),
    blockhash: opcodes("600143034050"),
    "empty call": calls(0x1234, "", 0),
    create: loop("6110005f5ff050", { margin: 100_000 }),
    ecrecover: calls(1, dense + hex(signature.v) + signature.r.slice(2) + signature.s.slice(2)),
    sha256: calls(2, "a7".repeat(8192)),
    ripemd160: calls(3, "a7".repeat(8192)),
    identity: calls(4, "a7".repeat(8192)),
    "modexp of 8": modexp(8, "ff".repeat(128)),
    "modexp of 32": modexp(32, "ff".repeat(32)),
    "modexp of 32, even": modexp(32, "ff".repeat(32), "00"),
    "modexp of 40, short": modexp(40, "07ff"),
    "modexp of 256, a cube": modexp(256, "03"),
    "modexp of 1024, a cube": modexp(1024, "03", "00"),
    "bn254 add": calls(6, BN_G1 + twice),
    "bn254 mul": calls(7, twice + dense),
    "bn254 pairing": calls(8, BN_G1 + BN_G2),
    "bn254 pairing of 16": calls(8, (BN_G1 + BN_G2).repeat(16)),
    blake2f: calls(9, hex(100_000, 4) + hex(1, 209)),
    kzg: calls(0xa, versioned + dense + dense + compressed + compressed, 50_000),
    "bls g1 add": calls(0xb, g1 + other),
    "bls g1 sum": calls(0xc, g1 + dense),
    "bls g1 sum of 128": calls(0xc, (g1 + dense).repeat(128)),
    "bls g2 add": calls(0xd, g2 + g2),
    "bls g2 sum": calls(0xe, g2 + dense),
    "bls g2 sum of 64": calls(0xe, (g2 + dense).repeat(64)),
    "bls pairing": calls(0xf, g1 + g2),
    "bls pairing of 16": calls(0xf, (g1 + g2).repeat(16)),
    "bls map to g1": calls(0x10, hex(5, 64)),
    "bls map to g2": calls(0x11, hex(5, 128)),
    p256: calls(0x100, p256().slice(2)),
  });
}
