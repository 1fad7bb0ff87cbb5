// Times the worst work that gas can buy, as a validator runs it. `node/src/block/cost.rs` charges by these figures.
//
//   node ethereum/tests/costs.mjs [PATTERN]     $LATTICE and $LATTICE_EVM are as for the tests.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { Devnet, LATTICE } from "./harness.mjs";
import { workloads } from "./workloads.mjs";

const RULES = process.env.RULES ?? new URL("../rules/ethereum.wasm", import.meta.url).pathname;
const GAS = BigInt(process.env.GAS ?? 8_000_000);
const ends = [];
const net = await Devnet.start({ after: (end) => ends.push(end) });

/** The best of three runs of the block that has this transaction. */
async function cost(hash) {
  const receipt = await net.finalReceipt(hash);
  const { parentHash } = await net.ask("eth_getBlockByHash", receipt.blockHash, false);
  const { blocks: [{ id }] } = await (await fetch(`${net.gateway.url}/v1/chains/${net.chain}/history?after=${Number(receipt.blockNumber) - 1}`)).json();
  fs.writeFileSync(`${net.dir}/bundle`, Buffer.from(await (await fetch(`${net.gateway.url}/v1/blocks/${id}/bundle`)).arrayBuffer()));
  const check = ["chain", "check", RULES, `${net.dir}/bundle`, "--json", "--parent-head", parentHash.slice(2), "--fuel", "40000000000", "--memory", "268435456"];
  const runs = [1, 2, 3].map(() => JSON.parse(execFileSync(LATTICE, check)));
  return { gas: Number(receipt.gasUsed), fuel: runs[0].fuel, ms: Math.min(...runs.map((run) => run.cpu_ms)) };
}

try {
  let nonce = 0;
  for (const [name, data] of await workloads(net)) {
    if (!name.match(process.argv[2] ?? "")) continue;
    const { gas, fuel, ms } = await cost(await net.send(0, { to: undefined, data, gas: GAS, nonce: nonce++ }));
    console.log(`${name.padStart(28)}: ${((ms * 1e6) / gas).toFixed(1).padStart(6)} ns and ${(fuel / gas).toFixed(0).padStart(4)} fuel a gas`);
  }
} finally {
  await ends[0]();
}
