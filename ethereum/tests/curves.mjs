// Gives the host function `curve` its edge cases in a real worker, and compares each answer with schoolbook arithmetic.
// With $LATTICE_EVM it asks the node's EVM too. Then it times the costliest inputs. Run it when a library of curves changes.
//
//   node ethereum/tests/curves.mjs     $LATTICE is as for the tests.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { hash } from "node:crypto";
import fs from "node:fs";
import os from "node:os";
import { cases, costliest } from "./curves/cases.mjs";
import { Devnet, LATTICE } from "./harness.mjs";

const RULES = new URL("curves/calls.wat", import.meta.url).pathname;
const dir = fs.mkdtempSync(`${os.tmpdir()}/curves-`);
const bundle = `${dir}/bundle`;
const bytes = (hex) => Buffer.from(hex, "hex");

function run(calls) {
  const record = ({ operation, input }) => [Buffer.from(Uint32Array.of(operation, input.length / 2).buffer), bytes(input)];
  fs.writeFileSync(bundle, Buffer.concat(calls.flatMap(record)));
  return JSON.parse(execFileSync(LATTICE, ["chain", "check", RULES, bundle, "--json", "--fuel", "40000000000"]));
}

/** Those that the worker answers otherwise. A refusal must leave the output as it was. */
function wrong(calls) {
  const answers = calls.map(({ output }) => (output === null ? "00" : `01${output}`).padEnd(512, "0"));
  if (run(calls).head === hash("sha256", bytes(answers.join("")))) return [];
  return calls.length === 1 ? calls : [calls.slice(0, calls.length >> 1), calls.slice(calls.length >> 1)].flatMap(wrong);
}

try {
  const all = cases();
  for (const [operation, address] of [0x100, 6, 7, 8, 0xb, 0xd, 0xc, 0xe, 0xf, 0x10, 0x11, 0xa].entries()) {
    const calls = all.filter((call) => call.operation === operation);
    for (const call of calls) call.to = `0x${address.toString(16).padStart(40, "0")}`;
    assert.deepEqual(wrong(calls), []);
    console.log(`operation ${operation}: ${calls.length} answers are right, and ${calls.filter((it) => it.output === null).length} of them refuse`);
  }
  if (process.env.LATTICE_EVM) {
    let stop;
    const net = await Devnet.start({ after: (end) => (stop = end) });
    const calls = all.filter((call) => call.precompile);
    try {
      for (const { to, precompile: [input, output] } of calls) {
        const answer = await net.ask("eth_call", { to, data: `0x${input}` }).catch((error) => (error.code ? null : Promise.reject(error)));
        assert.equal(answer?.slice(2) ?? null, output, `${to} of ${input}`);
      }
    } finally {
      await stop();
    }
    console.log(`the node agrees on ${calls.length}`);
  }
  for (const [name, call] of costliest()) {
    const times = Math.min(Math.ceil(2e8 / run([call]).fuel), Math.floor(5e6 / (8 + call.input.length / 2)));
    const runs = [1, 2, 3].map(() => run(Array(times).fill(call)));
    const ms = Math.min(...runs.map((it) => it.cpu_ms));
    console.log(`${name.padStart(32)}: ${((ms * 1e6) / runs[0].fuel).toFixed(2)} ns a fuel, ${(ms / times).toFixed(3)} ms a call`);
  }
} finally {
  fs.rmSync(dir, { recursive: true });
}
