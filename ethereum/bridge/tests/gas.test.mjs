// Whole transactions among 600 validators, of whom the least quorum has signed.

import assert from "node:assert/strict";
import { test } from "node:test";
import { send } from "../src/contracts.mjs";
import { Bridge } from "../src/verifier.mjs";
import { artifacts, client } from "./chain.mjs";
import { header, MadeUp } from "./made-up.mjs";

test("among 600, a proof's gas does not grow with changes", async (t) => {
  let epoch = new MadeUp(600);
  const bridge = await Bridge.deploy(client, artifacts, epoch);
  const gasOf = async (file) => (await send(client, bridge.verifier, "verify", await bridge.prepare(file))).gasUsed;
  t.diagnostic(`deploying: ${bridge.gas}`);
  t.diagnostic(`quick, all sign: ${await gasOf(epoch.quick(header(), { count: 600 }))}`);
  t.diagnostic(`ruled, all sign: ${await gasOf(epoch.ruled(header(), { count: 600 }))}`);
  for (const changed of [0, 10, 10, 200]) {
    const before = bridge.gas;
    epoch = changed ? epoch.next(changed, changed) : epoch;
    const [quick, ruled] = [await gasOf(epoch.quick(header())), await gasOf(epoch.ruled(header()))];
    t.diagnostic(`a change of ${changed}: ${bridge.gas - before}; then quick: ${quick}; ruled, one of 64: ${ruled}`);
    assert.ok(quick < 415_000n && ruled < 480_000n);
  }
});

test("900 validators change in one transaction", async (t) => {
  const first = new MadeUp(900);
  const [bridge, next] = [await Bridge.deploy(client, artifacts, first), first.next(40, 40)];
  const before = bridge.gas;
  await send(client, bridge.verifier, "verify", await bridge.prepare(next.quick(header())));
  t.diagnostic(`a change of 40: ${bridge.gas - before}`);
});
