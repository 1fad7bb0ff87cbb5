#!/usr/bin/env node
// Withdraws a token from a running `lattice-evm devnet` to a local anvil: node example.mjs DIR/devnet.json

import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { readGenesis } from "../../verifiers/js/src/index.mjs";
import { connect, startAnvil } from "./src/anvil.mjs";
import { compile, deploy, read, send } from "./src/contracts.mjs";
import { Bridge } from "./src/verifier.mjs";
import { gather, pay } from "./src/withdrawals.mjs";

/** @import {Hex} from "viem" */
/** @import {Artifact, Client} from "./src/contracts.mjs" */
/** @typedef {{rpc: string, chain: string, genesis: string, gateway: {url: string}, accounts: {key: Hex}[]}} Devnet */

/**
 * Deploys a coin and its outbox on the tenant, and a verifier and an inbox on the `host`.
 * @param {Devnet} devnet
 * @param {Client} host
 * @param {Record<string, Artifact>} artifacts
 */
export async function setUp({ rpc, chain, genesis, gateway, accounts }, host, artifacts) {
  const [client, supply] = [connect(rpc, accounts[0].key), 1000n];
  const coin = await deploy(client, artifacts.Coin, supply);
  const outbox = await deploy(client, artifacts.Outbox, coin.address);
  await send(client, coin, "approve", outbox.address, supply);
  const bridge = await Bridge.deploy(host, artifacts, readGenesis(readFileSync(genesis)));
  const inbox = await deploy(host, artifacts.Inbox, bridge.verifier.address, chain, outbox.address);
  return { coin, outbox, bridge, inbox, tenant: { client, gateway: gateway.url, chain, outbox: outbox.address } };
}

/** @type {(path: string) => Promise<void>} */
async function main(path) {
  const devnet = JSON.parse(readFileSync(path, "utf8"));
  const artifacts = compile("contracts/example/Inbox.sol", "contracts/example/Outbox.sol");
  const { client: host, stop } = await startAnvil();
  try {
    const { coin, outbox, bridge, inbox, tenant } = await setUp(devnet, host, artifacts);
    const [to, amount, chainId] = [host.account.address, 42n, await host.getChainId()];
    const { blockNumber } = await send(tenant.client, outbox, "withdraw", chainId, inbox.address, to, amount);
    console.log(`block ${blockNumber} of the tenant has left ${await read(tenant.client, coin, "totalSupply")} coins there`);
    const gas = await pay(bridge, inbox, { number: 0n, to, amount }, await gather(tenant, blockNumber, 0n));
    console.log(`${to} has ${await read(host, inbox, "balanceOf", to)} coins on anvil, for ${gas.join(" + ")} gas`);
  } finally {
    stop();
  }
}

if (process.argv[1] === fileURLToPath(import.meta.url)) {
  if (process.argv.length !== 3) {
    console.error("usage: node example.mjs DIR/devnet.json");
    process.exit(2);
  }
  await main(process.argv[2]);
}
