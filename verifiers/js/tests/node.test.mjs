import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { blake3 } from "@noble/hashes/blake3.js";
import { readGenesis, verify } from "../src/index.mjs";
import { readGenesisOnThreads } from "../threads.mjs";
import { play } from "./vectors.mjs";

const path = (name) => fileURLToPath(new URL(name, new URL("../../../golden/proofs/", import.meta.url)));
const read = (name) => readFileSync(path(name), "utf8");

const [genesis, proof] = [path("release-1.genesis.json"), path("release-1.proof.json")];
const { ruling, genesis: hash, seal } = JSON.parse(read("release-1.proof.json"));

function run(words, input) {
  const { status, stdout, stderr } = spawnSync(process.execPath, [path("../../verifiers/js/cli.mjs"), ...words], {
    input,
    env: {},
  });
  assert.equal(`${stdout}`, status === 0 ? `${ruling.block}\n` : "");
  assert.ok(!stderr.includes(0x1b));
  return `${status} ${stderr}`;
}

test("it agrees with every vector", async () => {
  const { played, wrong } = await play(read);
  assert.deepEqual(wrong, []);
  assert.ok(played > 400);
});

test("it verifies what the programs of versions 2 to 4 have proven", () => {
  for (const folder of ["../release-2/", "../release-3/", "../release-4/"]) {
    const first = readGenesis(read(`${folder}genesis.json`));
    const next = readGenesis(read(`${folder}next.genesis.json`));
    for (const name of folder.includes("4") ? ["proof.json", "quick.proof.json"] : ["proof.json"]) {
      assert.equal(verify(first, read(`${folder}${name}`)).epoch, 1);
      for (const trusted of [first, next]) assert.equal(verify(trusted, read(`${folder}next.${name}`)).epoch, 2);
    }
  }
});

// Bug 2024.
test("a later genesis gives one URL for each earlier validator", () => {
  const file = JSON.parse(read("third.genesis.json"));
  file.follows.predecessor_apis.pop();
  assert.throws(() => readGenesis(JSON.stringify(file)), /one URL for each/);
});

test("threads that share a genesis miss no validator's proof of possession", async () => {
  const sound = read("third.genesis.json");
  assert.equal(verify(await readGenesisOnThreads(sound, 1), read("third.proof.json")).epoch, 3);
  for (const cheat of [0, 1, 2, 3]) {
    const file = JSON.parse(sound);
    file.validators[cheat].possession = file.validators[cheat ^ 1].possession;
    await assert.rejects(readGenesisOnThreads(JSON.stringify(file), 1), /has not proven/);
  }
});

test("the command exits as `lattice verify` does", () => {
  const given = (...words) => run(["--genesis", genesis, ...words]);
  assert.equal(given("--block", ruling.block, proof), "0 ");
  assert.equal(given(proof, `--block=0x${ruling.block.toUpperCase()}`), "0 ");
  assert.equal(given("--checked-hash", hash, proof), "0 ");
  assert.match(given("--block", hash, proof), /^1 .*another block/);
  assert.match(given("--checked-hash", ruling.block, proof), /^1 .*its hash is/);
  assert.match(given(path("absent")), /^1 .*cannot read/);
  assert.match(given(genesis), /^1 .*not a proof/);
  assert.match(run(["--genesis", proof, proof]), /^1 .*genesis cannot be used/);
  const misuses = [
    [],
    [proof, proof],
    ["--blok", hash, proof],
    ["--block", "", proof],
    ["--block", hash, "--block", ruling.block, proof],
  ];
  for (const words of misuses) assert.match(given(...words), /^2 .*Usage/s);
  assert.match(run([proof]), /^2 /);
});

test("it reads what people save, and says what else it was given", () => {
  const [piped, text] = [
    (input) => run(["--genesis", genesis, "-"], input),
    `\uFEFF${read("release-1.proof.json")}\r\n`,
  ];
  const wide = () => Buffer.from(text, "utf16le");
  for (const input of [text, wide(), wide().swap16()]) assert.equal(piped(input), "0 ");
  assert.match(piped(""), /^1 .*empty/);
  assert.match(piped(`{"status": 410, "title": "expired", "detail": "\\u001b[2J"}`), /^1 .*server's error: 410/);
  assert.match(piped("[".repeat(1e5) + "]".repeat(1e5)), /^1 .*not a proof/);
});

test("the bytes in the specification's example have the hashes that it gives", () => {
  const example = read("../../docs/proofs.md").split("```hex\n").slice(1);
  const hashes = example.map((block) => {
    const lines = block
      .split("\n```")[0]
      .split("\n")
      .map((line) => line.split(" ")[0]);
    const stated = lines.pop();
    assert.equal(`=${Buffer.from(blake3(Buffer.from(lines.join(""), "hex"))).toString("hex")}`, stated);
    return stated.slice(1);
  });
  assert.deepEqual(hashes, [ruling.block, seal.headers[0].rulings, seal.finalization.slice(6, 70)]);
});
