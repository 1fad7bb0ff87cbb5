import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { readGenesis, verify } from "../src/index.mjs";

const read = (name) => readFileSync(new URL(`../../../golden/proofs/${name}.json`, import.meta.url));

// Bug 4032.
test("only an epoch's number makes it trust retired keys", () => {
  const [trusted, proof] = [readGenesis(read("third.genesis")), read("plain.proof")];
  for (const trustEpoch of [null, "", false, true, [], 0, -1, 0.5, NaN, -Infinity]) {
    assert.throws(() => verify(trusted, proof, { trustEpoch }), TypeError, `${trustEpoch}`);
  }
  for (const trustEpoch of [undefined, 2, 9]) assert.throws(() => verify(trusted, proof, { trustEpoch }), { code: "retired" });
  assert.equal(verify(trusted, proof, { trustEpoch: 1 }).epoch, 1);
});
