import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { after, test } from "node:test";
import { blake3 } from "@noble/hashes/blake3.js";
import { toHex } from "viem";
import { startAnvil } from "../src/anvil.mjs";
import { compile, deploy, read } from "../src/contracts.mjs";

const { Hashes } = compile("tests/Hashes.sol");
const { client, stop } = await startAnvil();
after(stop);
const hashes = await deploy(client, Hashes);

test("BLAKE3 agrees with another implementation at the edges of blocks, chunks and subtrees", async (t) => {
  const edges = [1, 2, 3, 4, 5, 8, 9, 31, 128].flatMap((chunks) => [-1, 0, 1].map((by) => 1024 * chunks + by));
  for (const length of [...Array(131).keys(), ...edges]) {
    for (const data of [randomBytes(length), Buffer.alloc(length, 255)]) {
      const [digest, gas] = await read(client, hashes, "hash", toHex(data));
      assert.equal(digest, toHex(blake3(data)), `${length} bytes`);
      if (length === 1024) t.diagnostic(`${gas / 16n} gas for each 64 bytes`);
    }
  }
});

test("so does its keyed mode", async () => {
  const [key, left, right] = [32, 32, 32].map((length) => randomBytes(length));
  const digest = await read(client, hashes, "keyed", ...[key, left, right].map((it) => toHex(it)));
  assert.equal(digest, toHex(blake3(Buffer.concat([left, right]), { key })));
});
