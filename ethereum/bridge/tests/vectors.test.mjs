// The proofs and forgeries that the Rust and JavaScript verifiers are tested with.

import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import { readGenesis } from "../../../verifiers/js/src/index.mjs";
import { read } from "../src/contracts.mjs";
import { readProof } from "../src/proofs.mjs";
import { Bridge } from "../src/verifier.mjs";
import { artifacts, client, refuses } from "./chain.mjs";

const file = (name) => fs.readFileSync(new URL(`../../../golden/proofs/${name}`, import.meta.url));
/** The other refusals concern a file's spelling, or what the contract is never given. */
const FORGERIES = ["not-finalized", "not-ruled", "not-final", "broken-chain", "other-block"];

function edited({ proof, edit: [offset, length, text] = [0, 0, ""] }) {
  return Buffer.concat([file(proof).subarray(0, offset), Buffer.from(text), file(proof).subarray(offset + length)]);
}

for (const name of ["cases.json", "quick-cases.json"]) {
  test(name, async (t) => {
    const [cases, counts] = [JSON.parse(file(name)), { genuine: 0, forged: 0 }];
    for (const base of cases.filter((it) => it.block && !it.edit && !it.trust_epoch)) {
      const [genesis, { links, anchor }] = [readGenesis(file(base.genesis)), readProof(file(base.proof))];
      if (anchor || links.some((it) => it.epoch > genesis.number && !it.closing)) continue;
      const bridge = await Bridge.deploy(client, artifacts, genesis);
      const genuine = await bridge.prepare(file(base.proof));
      const verify = (proof) => read(client, bridge.verifier, "verify", proof);
      assert.equal((await verify(genuine)).id, `0x${base.block}`, base.name);
      counts.genuine++;
      for (const other of cases.filter((it) => it.genesis === base.genesis && it.proof === base.proof)) {
        const proof = FORGERIES.includes(other.refusal) && (await bridge.prepare(edited(other)).catch(() => null));
        if (!proof || isDeepStrictEqual(proof, genuine)) continue;
        await refuses(verify(proof), null, other.name);
        counts.forged++;
      }
    }
    t.diagnostic(JSON.stringify(counts));
    assert.ok(counts.genuine >= 4 && counts.forged >= 10);
  });
}
