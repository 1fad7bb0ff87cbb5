// Proofs that real validators have signed, before and after they change.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { dirname, resolve } from "node:path";
import { test } from "node:test";
import { readGenesis } from "../../../verifiers/js/src/index.mjs";
import { read } from "../src/contracts.mjs";
import { Bridge } from "../src/verifier.mjs";
import { artifacts, client, refuses } from "./chain.mjs";
import { freePort, LATTICE, startDevnet, until } from "./devnet.mjs";

const RULES = new URL("any.wat", import.meta.url).pathname;
const lattice = (...words) => execFileSync(LATTICE, words, { encoding: "utf8", stdio: "pipe" }).trim();

async function text(url, options) {
  const answer = await fetch(url, options);
  const body = await answer.text();
  if (!answer.ok) throw new Error(body);
  return body;
}

/** A block, and both its proofs. Only a client that waits at a backer in time gets a quick one. */
function proofs(gateway, apis) {
  return until("a block with a quick proof", async () => {
    try {
      const block = JSON.parse(await text(`${gateway}/v1/chains/notes/blocks?wait=received`, { method: "POST", body: `${Date.now()}` }));
      const quick = await Promise.any(apis.map((api) => text(`${api}/v1/blocks/${block.id}/quick-proof?wait_ms=5000`)));
      return { block, quick, ruled: await text(`${gateway}/v1/chains/notes/final/${block.number}?wait_ms=20000`) };
    } catch {
      return null;
    }
  });
}

/** The first validator leaves, and two come. Gives the new ones' URLs. */
async function change({ dir, genesis, validators, run }) {
  const configs = validators.map(({ command }) => command[command.indexOf("--config") + 1]);
  const keyOf = (config) => resolve(dirname(config), /^keys = "(.*)"/m.exec(fs.readFileSync(config, "utf8"))[1]);
  const staying = configs.slice(1).map((it) => ({ own: ["--config", it], key: ["--show", keyOf(it)] }));
  const coming = ["a", "b"].map((it) => ({ own: ["--key", `${dir}/${it}/seed.key`], key: [`${dir}/${it}/seed.key`] }));
  const members = [...staying, ...coming];
  for (const [number, member] of members.entries()) {
    [member.card, member.api] = [`${dir}/${number}.card`, `http://127.0.0.1:${await freePort()}`];
    fs.writeFileSync(member.card, lattice("keygen", ...member.key, "--validator", `127.0.0.1:${await freePort()}`, "--api", member.api));
  }
  const plan = lattice("ceremony", "plan", "--folder", `${dir}/shared`, "--follows", genesis, ...members.map((it) => it.card));
  const join = ["change", "join", "--folder", `${dir}/shared`, "--plan", plan];
  run(LATTICE, ...join, "--config", configs[0]);
  for (const [number, { own }] of members.entries()) run(LATTICE, ...join, ...own, "--home", `${dir}/home-${number}`);
  return members.map((it) => it.api);
}

test("both kinds of proof verify across a change of validators, and retired keys count no more", async (t) => {
  const options = ["--validators", "4", "--toy-chains", "0", "--chain", `notes=${RULES}`];
  const devnet = await startDevnet(t, LATTICE, ...options);
  const { gateway } = devnet.chains.notes;
  const bridge = await Bridge.deploy(client, artifacts, readGenesis(fs.readFileSync(devnet.genesis)));
  async function verified(apis) {
    const { block, quick, ruled } = await proofs(gateway, apis);
    const both = [await bridge.prepare(quick), await bridge.prepare(ruled)];
    assert.deepEqual(both.map((it) => it.ruling.length), [0, 1]);
    for (const proof of both) {
      const { id, chain, number, head, rules } = await read(client, bridge.verifier, "verify", proof);
      const expected = [block.id, block.head, JSON.parse(ruled).header.rules].map((it) => `0x${it}`);
      assert.deepEqual([chain, number, id, head, rules], ["notes", BigInt(block.number), ...expected]);
    }
    return both;
  }
  const earlier = await verified(devnet.validators.map((it) => it.api));
  await verified(await change(devnet));
  assert.equal(await read(client, bridge.verifier, "epoch"), 2);
  for (const proof of earlier) await refuses(read(client, bridge.verifier, "verify", proof), null, "a retired quorum's");
});
