// Bad requests get errors, and no transaction stops the chain.
import assert from "node:assert/strict";
import fs from "node:fs";
import { connect } from "node:net";
import { test } from "node:test";
import * as viem from "viem";
import { compile, Devnet, until } from "./harness.mjs";
import { p256, workloads } from "./workloads.mjs";

const { Heavy } = compile();
const MOST_GAS = 1n << 24n;
const word = (number) => viem.toHex(number, { size: 32 });

test("bad requests", async (t) => {
  const net = await Devnet.start(t);
  const post = async (body) => (await fetch(net.rpc, { method: "POST", body })).json();

  await t.test("a bad transaction gets geth's error", async () => {
    await net.finalReceipt(await net.send(0, {}));
    const good = await net.sign(1, {});
    const blob = { type: "eip4844", blobVersionedHashes: [`0x01${"00".repeat(31)}`], maxFeePerBlobGas: 1n };
    const cases = [
      ["0x", /rlp/],
      ["0xc0", /rlp/],
      [good.slice(0, -8), /rlp/],
      [`${good}00`, /rlp/],
      [good.slice(2), /without 0x prefix/],
      [`0x7e${good.slice(4)}`, /type not supported/],
      [`${good.slice(0, -64)}${"ff".repeat(32)}`, /invalid sender/],
      [await net.sign(1, blob), /type not supported/],
      [await net.sign(1, { data: `0x${"00".repeat(200_000)}`, gas: 9_000_000n }), /oversized data/],
      [await net.sign(1, { to: undefined, data: `0x${"00".repeat(50_000)}`, gas: 9_000_000n }), /max initcode size/],
      [await net.sign(1, { chainId: 1 }), /invalid chain id/],
      [await net.sign(1, { gas: 20_999n }), /intrinsic gas too low/],
      [await net.sign(1, { gas: MOST_GAS + 1n }), /gas limit too high/],
      [await net.sign(1, { value: 10n ** 25n }), /insufficient funds/],
      [await net.sign(1, { value: viem.maxUint256 }), /insufficient funds/],
      [await net.sign(1, { nonce: 1_000_000 }), /nonce too high/],
      [await net.sign(0, { value: 1n }), /nonce too low/],
    ];
    for (const [raw, message] of cases) await assert.rejects(net.ask("eth_sendRawTransaction", raw), message);
  });

  await t.test("a waiting transaction is replaced only for a tenth more, and runs when its gap is filled", async () => {
    const first = await net.send(2, { nonce: 1, maxPriorityFeePerGas: 100n });
    await assert.rejects(net.send(2, { nonce: 1, maxPriorityFeePerGas: 100n }), /already known/);
    await assert.rejects(net.send(2, { nonce: 1, maxPriorityFeePerGas: 105n, maxFeePerGas: 10n ** 11n }), /underpriced/);
    const second = await net.send(2, { nonce: 1, maxPriorityFeePerGas: 110n, maxFeePerGas: 10n ** 11n });
    assert.equal((await net.ask("eth_getTransactionByHash", second)).blockNumber, null);
    assert.equal(await net.ask("eth_getTransactionCount", net.accounts[2].address, "pending"), "0x0");
    await net.send(2, {});
    await net.finalReceipt(second);
    assert.equal(await net.ask("eth_getTransactionByHash", first), null);
  });

  await t.test("a malformed request gets JSON-RPC's error", async () => {
    const request = (method, params) => JSON.stringify({ jsonrpc: "2.0", id: 1, method, params });
    const cases = [["{", -32700], ["[]", -32600], ["7", -32600], [" ".repeat(6 << 20), -32600], [`[${Array(1001).fill("{}")}]`, -32600],
      [request("debug_setHead", ["0x0"]), -32601], [request("admin_peers"), -32601], [request("eth_getBalance", ["0x1"]), -32602], [request("eth_feeHistory", []), -32602],
      [request("eth_getBalance", [net.accounts[0].address, "0xffffff"]), -32000], [request("eth_getLogs", [{ fromBlock: "0x1", toBlock: "0x0" }]), -32602]];
    for (const [body, code] of cases) assert.equal((await post(body)).error.code, code, body.slice(0, 80));
  });

  // Bug 4601. No socket's buffers hold so much, and this client reads only once it has sent all.
  await t.test("a request that is too large is heard out, and its refusal says that the connection ends", async () => {
    const [socket, bytes] = [connect(new URL(net.rpc).port, "127.0.0.1"), 60 << 20];
    socket.on("error", () => {}).write(`POST / HTTP/1.1\r\nHost: node\r\nContent-Length: ${bytes}\r\n\r\n`);
    assert.ifError(await new Promise((sent) => socket.write(Buffer.alloc(bytes), sent)));
    assert.match(Buffer.concat(await socket.toArray()).toString(), /^HTTP\/1.1 413.*connection: close.*-32600/s);
  });

  await t.test("the node listens on one port of loopback, and on nothing else", () => {
    const proc = `/proc/${net.node.pid}`;
    const inode = (fd) => {
      try {
        return /socket:\[(\d+)/.exec(fs.readlinkSync(`${proc}/fd/${fd}`))?.[1];
      } catch (error) {
        assert.equal(error.code, "ENOENT"); // It has just been closed.
      }
    };
    const own = fs.readdirSync(`${proc}/fd`).map(inode);
    const rows = (kind) => fs.readFileSync(`${proc}/net/${kind}`, "utf8").split("\n").map((row) => row.trim().split(/\s+/)).filter((row) => row[9] && own.includes(row[9]));
    const listening = [...rows("tcp"), ...rows("tcp6")].filter((row) => row[3] === "0A").map((row) => row[1]);
    assert.deepEqual(listening, [`0100007F:${Number(new URL(net.rpc).port).toString(16).toUpperCase()}`]);
    assert.deepEqual([...rows("udp"), ...rows("udp6")], []);
  });

  await t.test("an old balance is right, or an error", async () => {
    const to = viem.pad("0x1234", { size: 20 });
    const paid = [];
    while (paid.length < 140) {
      const hash = await net.send(3, { nonce: paid.length, to, value: 1n });
      paid.push((await until("a receipt", () => net.ask("eth_getTransactionReceipt", hash))).blockNumber);
    }
    const answers = await Promise.all(paid.map((block) => net.ask("eth_getBalance", to, block).then(Number, (error) => error.message)));
    for (const [at, answer] of answers.entries()) assert(answer === at + 1 || /pruned/.test(answer), `${answer} at ${at}`);
    assert.match(answers[0], /pruned/);
    assert.equal(answers[40], 41);
    for (const [method, ...params] of [["eth_getProof", to, []], ["eth_call", { to }], ["eth_getCode", to], ["eth_getStorageAt", to, "0x0"]]) {
      await assert.rejects(net.ask(method, ...params, paid[0]), /pruned/);
    }
    const before = async (block) => Number((await net.ask("debug_traceBlockByNumber", block, { tracer: "prestateTracer" }))[0].result[to].balance);
    await assert.rejects(before(paid[0]), /pruned/);
    assert.equal(await before(paid[139]), 139);
    const [receipt] = await net.ask("eth_getBlockReceipts", paid[0]);
    assert.deepEqual(await net.ask("eth_getTransactionReceipt", receipt.transactionHash), receipt);
    assert.equal((await net.ask("eth_getBlockByHash", receipt.blockHash, true)).transactions[0].to, to);
  });
});

test("costly transactions", async (t) => {
  const net = await Devnet.start(t);
  const heavy = await net.deploy(0, Heavy);
  const call = (functionName, ...args) => ({ to: heavy.address, gas: MOST_GAS, data: viem.encodeFunctionData({ ...heavy, functionName, args }) });
  const nonce = async (number) => Number(await net.ask("eth_getTransactionCount", net.accounts[number].address, "pending"));

  /** It is dropped, its sender must wait, and its neighbours in the block are final. */
  async function isDropped(sender, fields) {
    await assert.rejects(net.ask("eth_estimateGas", { to: fields.to, data: fields.data }), /than a block can give/);
    const first = await nonce(0);
    const hashes = await Promise.all([net.send(0, { nonce: first, maxPriorityFeePerGas: 9n }), net.send(sender, { ...fields, maxPriorityFeePerGas: 5n }), net.send(0, { nonce: first + 1 })]);
    await net.finalReceipt(hashes[2]);
    await until("its end", async () => (await net.ask("eth_getTransactionByHash", hashes[1])) === null);
    await assert.rejects(net.send(sender, {}), /wait a minute/);
  }

  const cube = viem.concat([word(1024), word(1), word(1024), `0x${"a7".repeat(1024)}03${"ff".repeat(1024)}`]);
  await t.test("one that would take over half of a block's time is dropped", () => isDropped(1, call("burn", viem.pad("0x05", { size: 20 }), cube)));

  await t.test("one whose witness would fill the bundle is dropped", async () => {
    const first = await nonce(0);
    const spawns = await Promise.all([...Array(80).keys()].map((at) => net.send(0, { ...call("spawn", 3 * at, 3), nonce: first + at, maxFeePerGas: 10n ** 12n })));
    assert.equal((await net.finalReceipt(spawns.at(-1))).status, "0x1");
    const all = [...Array(240).keys()].map((at) => viem.getContractAddress({ from: heavy.address, nonce: BigInt(at + 1) }));
    await isDropped(2, call("sizes", all));
    assert.equal((await net.finalReceipt(await net.send(3, call("sizes", all.slice(0, 60))))).status, "0x1");
  });

  await t.test("the worst that the budget lets in is final", async () => {
    const modexp = viem.concat([word(32), word(32), word(32), word(3), word(viem.maxUint256), word(viem.maxUint256 - 188n)]);
    const precompile = (number, input) => call("burn", viem.toHex(number, { size: 20 }), input);
    const all = [call("mulmods"), call("nest", 30_000), call("shout"), call("remember", 3), precompile(5, modexp), precompile(9, viem.concat([viem.toHex(100_000, { size: 4 }), viem.toHex(1, { size: 209 })])),
      precompile(7, viem.concat([word(1), word(2), word(viem.maxUint256)])), precompile(0x100, p256()), precompile(0x10, viem.toHex(5, { size: 64 }))];
    const hashes = await Promise.all([...all, ...all].map((fields, nonce) => net.send(4, { ...fields, nonce, maxFeePerGas: 10n ** 12n })));
    for (const hash of hashes) assert.equal((await net.finalReceipt(hash)).status, "0x1");
    assert.doesNotMatch(net.log("node"), /in place of this/);
  });

  await t.test("the node and the validators agree on every precompile", async () => {
    const all = await workloads(net);
    const hashes = await Promise.all(all.map(([, data], nonce) => net.send(5, { to: undefined, data, nonce, gas: 1_800_000n, maxFeePerGas: 10n ** 12n })));
    for (const hash of hashes) assert.equal((await net.finalReceipt(hash)).status, "0x1");
    assert.doesNotMatch(net.log("node"), /in place of this/);
  });
});
