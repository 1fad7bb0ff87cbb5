// A local Ethereum chain, to stand in for the one that the contracts are deployed on.

import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { createWalletClient, http, publicActions } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";

/** @import {Hex} from "viem" */
/** @import {Client} from "./contracts.mjs" */

/** @type {(url: string, key: Hex) => Client} */
export function connect(url, key) {
  const [account, transport] = [privateKeyToAccount(key), http(url, { timeout: 120_000 })];
  return createWalletClient({ account, transport, pollingInterval: 50 }).extend(publicActions);
}

/**
 * It has the limits of Ethereum's main network, listens on a free port of loopback, and funds the client.
 * @returns {Promise<{client: Client, stop: () => void}>}
 */
export async function startAnvil() {
  const program = fileURLToPath(new URL("../node_modules/.bin/anvil", import.meta.url));
  const options = ["--host", "127.0.0.1", "--port", "0", "--hardfork", "osaka", "--enable-tx-gas-limit"];
  const anvil = spawn(program, options, { stdio: ["ignore", "pipe", "ignore"] });
  const stop = () => void anvil.kill();
  process.on("exit", stop);
  for await (const line of createInterface(anvil.stdout)) {
    const [, address] = /^Listening on (\S+)/.exec(line) ?? [];
    if (!address) continue;
    setImmediate(() => anvil.stdout.resume());
    const client = connect(`http://${address}`, generatePrivateKey());
    const funding = { method: "anvil_setBalance", params: [client.account.address, `0x${"f".repeat(24)}`] };
    await client.request(/** @type {never} */ (funding));
    return { client, stop };
  }
  throw new Error("anvil has not started");
}
