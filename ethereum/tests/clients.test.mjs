// Unchanged clients against `lattice-evm devnet`.
import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import fs from "node:fs";
import { test } from "node:test";
import { promisify } from "node:util";
import { ethers } from "ethers";
import * as viem from "viem";
import { compile, Devnet, LATTICE, require, until } from "./harness.mjs";

const { Token } = compile();

async function foundry(net, tool, ...words) {
  const program = require.resolve(`@foundry-rs/${tool}-linux-${process.arch === "x64" ? "amd64" : process.arch}/bin/${tool}`);
  const options = { cwd: net.dir, env: { ...process.env, ETH_RPC_URL: net.rpc, HOME: net.dir } };
  return (await promisify(execFile)(program, words, options)).stdout.trim();
}

/** forge would download a compiler, so the one from npm stands in. */
function forgeProject(dir) {
  const compiler = `#!/usr/bin/env node
    const solc = require(${JSON.stringify(require.resolve("solc"))});
    const version = process.argv.includes("--version");
    process.stdout.write(version ? "solc\\nVersion: " + solc.version() + "\\n" : solc.compile(require("fs").readFileSync(0, "utf8")));`;
  fs.writeFileSync(`${dir}/solc`, compiler, { mode: 0o755 });
  fs.writeFileSync(`${dir}/foundry.toml`, `[profile.default]\nsolc = "${dir}/solc"\noffline = true\n`);
  fs.mkdirSync(`${dir}/src`);
  fs.writeFileSync(`${dir}/src/S.sol`, `pragma solidity ^0.8;
    interface Vm { function startBroadcast() external; }
    contract Counter { uint public n; function up() external { n++; } }
    contract Script {
      function run() external {
        Vm(0x7109709ECfa91a80626fF3989D68f67F5b1DD12D).startBroadcast();
        new Counter{salt: bytes32(uint(7))}().up();
      }
    }`);
}

test("clients", async (t) => {
  const net = await Devnet.start(t);
  const [client, other] = [net.client(0), net.accounts[9].address];
  const socketUrl = net.rpc.replace("http", "ws");
  const token = await net.deploy(0, Token);
  const pay = async (amount) => net.finalReceipt(await client.writeContract({ ...token, functionName: "transfer", args: [other, amount] }));

  await t.test("`finalized` is the head of a proof that `lattice verify` accepts", async () => {
    const block = await client.getBlock({ blockTag: "finalized" });
    const proof = await (await fetch(`${net.gateway.url}/v1/chains/${net.chain}/final/${block.number}?wait_ms=20000`)).text();
    const proven = JSON.parse(execFileSync(LATTICE, ["verify", "--json", "--genesis", net.genesis, "-"], { input: proof }));
    assert.equal(`0x${proven.head}`, block.hash);
    assert.equal(viem.keccak256(await net.ask("debug_getRawHeader", viem.toHex(block.number))), block.hash);
  });

  await t.test("viem: logs and filters", async () => {
    const filters = [client.createContractEventFilter({ ...token, eventName: "Transfer", args: { to: other } }), client.createBlockFilter(), client.createPendingTransactionFilter()];
    const [logs, blocks, pending] = await Promise.all(filters);
    const receipt = await pay(5n);
    assert.deepEqual((await client.getFilterChanges({ filter: logs })).map((log) => log.args.value), [5n]);
    assert.deepEqual(await client.getFilterChanges({ filter: logs }), []);
    assert((await client.getFilterChanges({ filter: blocks })).includes(receipt.blockHash));
    assert.deepEqual(await client.getFilterChanges({ filter: pending }), [receipt.transactionHash]);
    assert.equal((await client.getContractEvents({ ...token, fromBlock: 0n })).length, 2);
    assert.equal((await client.getContractEvents({ ...token, fromBlock: 0n, eventName: "Approval" })).length, 0);
    assert.equal((await client.getLogs({ blockHash: receipt.blockHash })).length, 1);
    assert.equal((await client.getFilterLogs({ filter: await client.createEventFilter({ fromBlock: 0n }) })).length, 2);
    assert(await client.uninstallFilter({ filter: logs }));
    await assert.rejects(client.getFilterChanges({ filter: logs }), /filter not found/);
  });

  await t.test("viem: subscriptions over WebSocket", async () => {
    const socket = net.client(0, viem.webSocket(socketUrl, { reconnect: false, keepAlive: false }));
    const seen = { blocks: [], logs: [], pending: [] };
    socket.watchBlockNumber({ onBlockNumber: (number) => seen.blocks.push(number) });
    socket.watchContractEvent({ ...token, onLogs: (logs) => seen.logs.push(...logs) });
    socket.watchPendingTransactions({ onTransactions: (hashes) => seen.pending.push(...hashes) });
    await until("a first head", () => seen.blocks.length);
    const hash = await socket.writeContract({ ...token, functionName: "transfer", args: [other, 6n] });
    const { blockNumber } = await socket.waitForTransactionReceipt({ hash });
    await until("all three", () => seen.blocks.includes(blockNumber) && seen.logs.length && seen.pending.length);
    assert.deepEqual([seen.logs.map((log) => log.args.value), seen.pending], [[6n], [hash]]);
    (await socket.transport.getRpcClient()).close();
  });

  await t.test("viem: calls, reverts, overrides and proofs", async () => {
    const refused = await client.simulateContract({ ...token, functionName: "transfer", args: [other, 1n << 200n] }).catch((error) => error);
    assert.equal(refused.cause.data.errorName, "ERC20InsufficientBalance");
    const balance = (more) => client.readContract({ ...token, functionName: "balanceOf", args: [other], ...more });
    const slot = viem.keccak256(viem.concat([viem.pad(other), viem.pad("0x00")]));
    assert.equal(await balance(), 11n);
    assert.equal(await balance({ stateOverride: [{ address: token.address, stateDiff: [{ slot, value: viem.pad("0x63") }] }] }), 99n);
    assert.equal(await balance({ stateOverride: [{ address: token.address, state: [{ slot: viem.pad("0x01"), value: viem.pad("0x01") }] }] }), 0n);
    assert.equal(await balance({ stateOverride: [{ address: token.address, code: "0x60075f5260205ff3" }] }), 7n);
    assert.equal(await client.estimateGas({ to: other, value: 1n }), 21_000n);
    const { number, stateRoot } = await client.getBlock();
    const proof = await client.getProof({ address: token.address, storageKeys: [slot], blockNumber: number });
    assert.equal(viem.keccak256(proof.accountProof[0]), stateRoot);
    assert.deepEqual([viem.keccak256(proof.storageProof[0].proof[0]), proof.storageProof[0].value], [proof.storageHash, 11n]);
  });

  await t.test("viem: a delegation, and a trace", async () => {
    const authorization = await net.client(5).signAuthorization({ contractAddress: token.address });
    const hash = await client.sendTransaction({ to: other, authorizationList: [authorization] });
    assert.equal((await net.finalReceipt(hash)).type, "0x4");
    assert.equal(await client.getCode({ address: net.accounts[5].address }), `0xef0100${token.address.slice(2)}`);
    assert.equal((await net.finalReceipt(await net.client(5).sendTransaction({ to: other }))).status, "0x1");
    assert.equal((await net.ask("debug_traceTransaction", (await pay(1n)).transactionHash, { tracer: "callTracer" })).to, token.address);
  });

  for (const [name, connect] of [["HTTP", (options) => new ethers.JsonRpcProvider(net.rpc, undefined, options)], ["WebSocket", (options) => new ethers.WebSocketProvider(socketUrl, undefined, options)]]) {
    await t.test(`ethers over ${name}`, async () => {
      const provider = connect({ pollingInterval: 50, cacheTimeout: -1 });
      // ethers does not await its own eth_unsubscribe, and throws if it is destroyed before the answer.
      const [send, requests] = [provider.send.bind(provider), []];
      provider.send = (...words) => {
        requests.push(send(...words));
        return requests.at(-1);
      };
      const wallet = new ethers.Wallet(net.accounts[1].key, provider);
      const contract = await (await new ethers.ContractFactory(Token.abi, Token.evm.bytecode.object, wallet).deploy()).waitForDeployment();
      const heard = [];
      await contract.on(contract.filters.Transfer(null, other), (event) => heard.push(event.args.value));
      await provider.waitForTransaction((await wallet.sendTransaction({ to: other })).hash);
      const sent = [];
      for (const type of [0, 1, 2]) sent.push(await contract.transfer(other, type + 1, { type }));
      for (const one of sent) assert.equal((await one.wait()).status, 1);
      await until("three events", () => heard.length === 3);
      assert.deepEqual(heard, [1n, 2n, 3n]);
      await contract.removeAllListeners();
      await provider.getBlockNumber();
      await Promise.allSettled(requests);
      await provider.destroy();
    });
  }

  await t.test("cast and forge", async () => {
    const key = ["--private-key", net.accounts[2].key];
    const sent = JSON.parse(await foundry(net, "cast", "send", "--json", ...key, other, "--value", "1"));
    await net.finalReceipt(sent.transactionHash);
    assert(Number(await foundry(net, "cast", "block", "finalized", "-f", "number", "--rpc-url", socketUrl)) >= Number(sent.blockNumber));
    assert.match(await foundry(net, "cast", "call", "--trace", token.address, "totalSupply()"), /successfully executed/);
    forgeProject(net.dir);
    assert.match(await foundry(net, "forge", "create", "src/S.sol:Counter", "--broadcast", ...key), /Deployed to: 0x/);
    assert.match(await foundry(net, "forge", "script", "src/S.sol:Script", "--rpc-url", net.rpc, "--broadcast", ...key), /EXECUTION COMPLETE & SUCCESSFUL/);
    const { transactions } = JSON.parse(fs.readFileSync(`${net.dir}/broadcast/S.sol/7777/run-latest.json`));
    assert.equal(await foundry(net, "cast", "call", transactions[0].contractAddress, "n()(uint)"), "1");
  });

  await t.test("a devnet that is stopped and started again has its chain", async () => {
    const receipt = await pay(1n);
    net.process.kill("SIGINT");
    assert.deepEqual(await net.process.ended, [0, null]);
    await net.resume();
    assert.deepEqual(await net.finalReceipt(receipt.transactionHash), receipt);
    await net.finalReceipt(await net.send(3, {}));
  });
});
