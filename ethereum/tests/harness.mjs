// A devnet for one test. $LATTICE and $LATTICE_EVM name the programs.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import { createRequire } from "node:module";
import os from "node:os";
import { pipeline } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";
import solc from "solc";
import * as viem from "viem";
import { privateKeyToAccount } from "viem/accounts";

export { sleep };
export const require = createRequire(import.meta.url);
export const LATTICE = process.env.LATTICE ?? "lattice";
export const LATTICE_EVM = process.env.LATTICE_EVM ?? "lattice-evm";
const PATIENCE_MS = 120_000;

/** The first truthy result. An error counts as not yet. */
export async function until(what, look) {
  let last;
  for (const end = Date.now() + PATIENCE_MS; Date.now() < end; await sleep(20)) {
    try {
      const found = await look();
      if (found) return found;
    } catch (error) {
      last = error;
    }
  }
  assert.fail(`never came about: ${what} (${last?.message})`);
}

export function compile() {
  const sources = { all: { content: fs.readFileSync(new URL("contracts.sol", import.meta.url), "utf8") } };
  const settings = { optimizer: { enabled: true }, outputSelection: { "*": { "*": ["abi", "evm.bytecode.object", "evm.deployedBytecode.object"] } } };
  const load = (path) => ({ contents: fs.readFileSync(require.resolve(path), "utf8") });
  return JSON.parse(solc.compile(JSON.stringify({ language: "Solidity", sources, settings }), { import: load })).contracts.all;
}

export async function rpc(url, method, ...params) {
  const answer = await fetch(url, { method: "POST", body: JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }) });
  const { result, error } = await answer.json();
  if (error) throw Object.assign(new Error(error.message), error);
  return result;
}

/** The command, with other values for some options. Null leaves one out. */
export function withOptions(command, options) {
  const kept = command.filter((word, at) => !(word in options || command[at - 1] in options));
  return [...kept, ...Object.entries(options).filter(([, value]) => value !== null).flat()];
}

export class Devnet {
  #children = [];
  #servers = [];

  /** It ends with the test. $KEEP_DEVNETS keeps its folder, with the logs. */
  static async start(test, ...options) {
    const net = new Devnet();
    net.dir = fs.mkdtempSync(`${os.tmpdir()}/lattice-evm-`);
    test.after(() => net.stop());
    await net.resume(...options);
    return net;
  }

  async resume(...options) {
    const details = `${this.dir}/devnet.json`;
    fs.rmSync(details, { force: true });
    this.process = this.spawn("devnet", [LATTICE_EVM, "devnet", "--dir", this.dir, "--listen", "127.0.0.1:0", ...options]);
    while (!fs.existsSync(details)) {
      assert.equal(this.process.exitCode, null, this.log("devnet"));
      await sleep(50);
    }
    Object.assign(this, JSON.parse(fs.readFileSync(details)));
    this.relay = JSON.parse(fs.readFileSync(`${this.dir}/relay/devnet.json`));
    // In Node.js 20, a program's very first `fetch` never ends if its server is killed as it connects.
    await this.ask("eth_chainId");
  }

  spawn(name, [program, ...words]) {
    const log = fs.openSync(`${this.dir}/${name}.log`, "a");
    const child = spawn(program, words, { stdio: ["ignore", log, log] });
    fs.closeSync(log);
    child.ended = once(child, "exit");
    this.#children.push(child);
    return child;
  }

  log(name) {
    return fs.readFileSync(`${this.dir}/${name}.log`, "utf8");
  }

  async stop() {
    for (const server of this.#servers) server.close().closeAllConnections();
    for (const child of this.#children.reverse()) {
      child.kill(child === this.process ? "SIGTERM" : "SIGKILL");
      await child.ended;
    }
    if (process.env.KEEP_DEVNETS) console.log(`kept ${this.dir}`);
    else fs.rmSync(this.dir, { recursive: true });
  }

  async kill(program) {
    process.kill(program.pid, "SIGKILL");
    await until("its end", () => !fs.existsSync(`/proc/${program.pid}`));
  }

  async startNode(options = {}) {
    this.node.pid = this.spawn("node", withOptions(this.node.command, options)).pid;
    await until("the node's start", () => this.ask("eth_chainId"));
  }

  async startGateway(options = {}) {
    this.gateway.pid = this.spawn("gateway", withOptions(this.gateway.command, options)).pid;
    await until("the gateway's start", async () => (await fetch(`${this.gateway.url}/readyz`)).ok);
  }

  /** Another node, with an empty disk. */
  async addNode(name, options) {
    const data = `${this.dir}/${name}`;
    execFileSync(LATTICE_EVM, ["init", this.ethereum_genesis, "--data", data]);
    const { pid } = this.spawn(name, withOptions(this.node.command, { "--data": data, "--listen": "127.0.0.1:0", ...options }));
    return { pid, rpc: await until("its address", () => /serving (http:\S+)/.exec(this.log(name))?.[1]) };
  }

  /** Stands before the gateway. `meddle(path, body, pass)` gives `[status, body]`, and `pass()` the gateway's. */
  async proxy(meddle) {
    const server = http.createServer(async (request, response) => {
      const { url, method } = request;
      const pass = async (body) => {
        const answer = await fetch(this.gateway.url + url, { method, body: method === "POST" ? body : undefined });
        return [answer.status, Buffer.from(await answer.arrayBuffer())];
      };
      try {
        const body = Buffer.concat(await request.toArray());
        const [status, answer] = await meddle(url, body, () => pass(body));
        response.writeHead(status).end(answer);
      } catch {
        response.destroy();
      }
    });
    return this.#listen(server);
  }

  /** Starts the gateway again. It can then hand a block only to the validators that `may(number)` allows, at the time. */
  async steerGateway(may) {
    const genesis = JSON.parse(fs.readFileSync(this.genesis));
    for (const [number, validator] of genesis.validators.entries()) {
      const { api } = validator;
      const server = http.createServer((request, response) => {
        const { url, method, headers } = request;
        if (url.startsWith("/v1/hand-in") && !may(number)) return response.destroy();
        const passed = http.request(api + url, { method, headers, agent: false }, (answer) => {
          pipeline(answer, response.writeHead(answer.statusCode, answer.headers), () => {});
        });
        request.pipe(passed.on("error", () => response.destroy()));
        response.on("close", () => passed.destroy());
      });
      if (!may(number)) validator.api = await this.#listen(server);
    }
    fs.writeFileSync(`${this.dir}/steered.json`, JSON.stringify(genesis));
    await this.kill(this.gateway);
    await this.startGateway({ "--genesis": `${this.dir}/steered.json` });
  }

  async #listen(server) {
    this.#servers.push(server);
    await once(server.listen(0, "127.0.0.1"), "listening");
    return `http://127.0.0.1:${server.address().port}`;
  }

  ask(method, ...params) {
    return rpc(this.rpc, method, ...params);
  }

  /** A node that has not caught up denies nothing, and a new one takes no transaction. */
  synced(url = this.rpc) {
    return until("its catching up", async () => (await rpc(url, "eth_syncing")) === false);
  }

  async finalized(url = this.rpc) {
    return Number((await rpc(url, "eth_getBlockByNumber", "finalized", false)).number);
  }

  /** The transaction's receipt, once its block is final. */
  finalReceipt(hash, url = this.rpc) {
    return until(`a final receipt of ${hash}`, async () => {
      const finalized = await this.finalized(url);
      const receipt = await rpc(url, "eth_getTransactionReceipt", hash);
      return receipt && Number(receipt.blockNumber) <= finalized && receipt;
    });
  }

  client(number, transport = viem.http(this.rpc)) {
    const chain = viem.defineChain({ id: 7777, name: "devnet", nativeCurrency: { name: "Ether", symbol: "ETH", decimals: 18 }, rpcUrls: { default: { http: [this.rpc] } } });
    const account = privateKeyToAccount(this.accounts[number].key);
    return viem.createWalletClient({ account, chain, transport, pollingInterval: 50 }).extend(viem.publicActions);
  }

  /** A signed transaction, which is a transfer unless `fields` say otherwise. */
  sign(number, fields) {
    const usual = { chainId: 7777, nonce: 0, gas: 21_000n, to: this.accounts[9].address, maxFeePerGas: 10n ** 10n, maxPriorityFeePerGas: 1n };
    return privateKeyToAccount(this.accounts[number].key).signTransaction({ ...usual, ...fields });
  }

  async send(number, fields, url = this.rpc) {
    return rpc(url, "eth_sendRawTransaction", await this.sign(number, fields));
  }

  async deploy(number, { abi, evm }, ...args) {
    const hash = await this.client(number).deployContract({ abi, bytecode: `0x${evm.bytecode.object}`, args });
    return { abi, address: (await this.finalReceipt(hash)).contractAddress };
  }
}
