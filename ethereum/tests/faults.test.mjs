// Kills, outages, rivals and forgers. $KILLS sets how often the node is killed.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { test } from "node:test";
import * as viem from "viem";
import { compile, Devnet, LATTICE, LATTICE_EVM, rpc, sleep, until, withOptions } from "./harness.mjs";

const KILLS = Number(process.env.KILLS ?? 10);
const problem = (status, code) => [status, JSON.stringify({ status, code, detail: "from the test's proxy" })];
const block = (url, number) => rpc(url, "eth_getBlockByNumber", typeof number === "number" ? viem.toHex(number) : number, false);
const holds = (body, raw) => body.includes(viem.toBytes(raw));

/** Pays one wei again and again from four accounts, and records each block that was ever called final. */
function load(net) {
  const [to, finals] = [viem.pad("0x77", { size: 20 }), new Map()];
  let going = true;
  const repeat = async (step) => {
    while (going) await step().catch((error) => (error.code === "ERR_ASSERTION" ? Promise.reject(error) : sleep(20)));
  };
  const pay = async (sender) => {
    const first = Number(await net.ask("eth_getTransactionCount", net.accounts[sender].address, "pending"));
    for (let nonce = first; nonce < first + 20; nonce++) await net.send(sender, { nonce, to, value: 1n });
  };
  let newest = 0;
  const record = async () => {
    const { number, hash, transactions } = await block(net.rpc, "finalized");
    assert(Number(number) >= newest, `\`finalized\` fell from ${newest} to ${number}`);
    newest = Number(number);
    assert.equal(finals.get(newest)?.hash ?? hash, hash);
    finals.set(newest, { hash, transactions });
    await sleep(30);
  };
  const running = Promise.all([...[0, 1, 2, 3].map((sender) => repeat(() => pay(sender))), repeat(record)]);
  running.catch(() => {});
  return async function stopAndCheck() {
    going = false;
    await running;
    await net.synced();
    await net.finalReceipt(await net.send(8, {}));
    for (const [number, { hash, transactions }] of finals) {
      assert.equal((await block(net.rpc, number)).hash, hash);
      assert.deepEqual((await net.ask("eth_getBlockReceipts", hash)).map((receipt) => receipt.transactionHash), transactions);
      for (const one of transactions.slice(0, 3)) assert.equal((await net.ask("eth_getTransactionReceipt", one)).blockHash, hash);
    }
    const { number } = await block(net.rpc, "finalized");
    const counts = await Promise.all([0, 1, 2, 3].map((sender) => net.ask("eth_getTransactionCount", net.accounts[sender].address, number)));
    const paid = Number(await net.ask("eth_getBalance", to, number));
    assert(counts.every((count) => Number(count) > 0));
    assert.equal(paid, counts.map(Number).reduce((a, b) => a + b));
  };
}

async function goesOn(net) {
  const now = Number(await net.ask("eth_blockNumber"));
  await until("a new final block", async () => (await net.finalized()) > now);
}

test("nothing final is lost when the node or its gateway is killed, and a new node catches up", async (t) => {
  const net = await Devnet.start(t);
  const stopAndCheck = load(net);
  let longest = 0;
  for (let kill = 0; kill < KILLS; kill++) {
    await sleep((kill * 137) % 500);
    const start = Date.now();
    await net.kill(net.node);
    await net.startNode();
    // Every third kill comes before the node has got anywhere.
    if (kill % 3 !== 1) await goesOn(net);
    longest = Math.max(longest, Date.now() - start);
  }
  t.diagnostic(`after ${KILLS} kills, it was back within ${longest} ms`);
  for (const wiped of [false, true]) {
    await net.kill(net.gateway);
    if (wiped) fs.rmSync(`${net.dir}/gateway`, { recursive: true });
    await net.startGateway();
    await goesOn(net);
  }
  // A power cut can leave the state at any age, since only the blocks are synced.
  await net.kill(net.node);
  fs.rmSync(`${net.dir}/node/state`, { recursive: true });
  execFileSync(LATTICE_EVM, ["init", net.ethereum_genesis, "--data", `${net.dir}/node`]);
  await net.startNode();
  await stopAndCheck();

  // Validators are gone, so only the archive has the blocks.
  const last = await block(net.rpc, "finalized");
  await until("the archive's copy", async () => (await fetch(`${net.gateway.url}/v1/chains/${net.chain}/history?after=${Number(last.number) - 1}`).then((it) => it.json())).blocks.length);
  for (const validator of net.relay.validators) process.kill(validator.pid, "SIGSTOP");
  try {
    const follower = await net.addNode("follower", { "--produce": null });
    await until("the follower's catching up", async () => (await net.finalized(follower.rpc)) >= Number(last.number));
    assert.deepEqual(await block(follower.rpc, last.number), last);
    const proof = await rpc(follower.rpc, "eth_getProof", net.accounts[0].address, [], last.number);
    assert.equal(viem.keccak256(proof.accountProof[0]), last.stateRoot);
    await assert.rejects(net.send(7, {}, follower.rpc), /only follows/);
  } finally {
    for (const validator of net.relay.validators) process.kill(validator.pid, "SIGCONT");
  }
});

test("with a gateway that misleads it", async (t) => {
  // Compiling stops this process, and so would cut the node off at its proxy.
  const { Token } = compile();
  const net = await Devnet.start(t);
  const honest = (_path, _body, pass) => pass();
  let meddle = honest;
  await net.kill(net.node);
  await net.startNode({ "--gateway": await net.proxy((...request) => meddle(...request)) });
  await net.synced();
  const token = await net.deploy(0, Token);

  await t.test("a transaction that the rules refuse is found, and only that one is dropped", async () => {
    const raws = await Promise.all([...Array(40).keys()].map((nonce) => net.sign(1, { nonce })));
    const culprit = await net.sign(2, {});
    meddle = (path, body, pass) => (path.includes("/prepare") && holds(body, culprit) ? problem(422, "invalid-block") : pass());
    const batch = [...raws.slice(0, 17), culprit, ...raws.slice(17)].map((raw, id) => ({ id, method: "eth_sendRawTransaction", params: [raw] }));
    await fetch(net.rpc, { method: "POST", body: JSON.stringify(batch) });
    await net.finalReceipt(viem.keccak256(raws.at(-1)));
    await until("its end", async () => (await net.ask("eth_getTransactionByHash", viem.keccak256(culprit))) === null);
    await net.finalReceipt(await net.send(1, { nonce: 40 }));
  });

  await t.test("a forged proof finalizes nothing", async () => {
    const forged = [];
    meddle = async (path, _body, pass) => {
      const [status, answer] = await pass();
      if (!path.includes("/final/") || status !== 200) return [status, answer];
      const proof = JSON.parse(answer);
      forged.push(proof.header.number);
      proof.header.bundle_bytes += 1;
      return [status, JSON.stringify(proof)];
    };
    await until("several forgeries", () => forged.length > 3);
    assert.equal(await net.finalized(), forged[0] - 1);
    meddle = honest;
    await goesOn(net);
  });

  await t.test("a block that loses to another producer's is rolled back, and its transactions run later", async () => {
    const filter = await net.ask("eth_newFilter", { address: token.address });
    const data = viem.encodeFunctionData({ ...token, functionName: "transfer", args: [net.accounts[9].address, 1n] });
    const raw = await net.sign(0, { nonce: 1, to: token.address, gas: 100_000n, data });
    // From this transaction on, the node believes that its blocks are taken, and hears nothing else.
    let deaf = false;
    meddle = (path, body, pass) => {
      deaf ||= holds(body, raw);
      if (!deaf) return pass();
      if (path.includes("/prepare")) return [200, body];
      return path.includes("/blocks?") ? [202, JSON.stringify({ id: /head=(\w+)/.exec(path)[1], stage: "received" })] : problem(503, "unavailable");
    };
    const hash = await net.ask("eth_sendRawTransaction", raw);
    const doomed = await until("a receipt", () => net.ask("eth_getTransactionReceipt", hash));
    const lostNonce = await net.send(3, { value: 1n });
    await until("a receipt", () => net.ask("eth_getTransactionReceipt", lostNonce));
    assert.deepEqual((await net.ask("eth_getFilterChanges", filter)).map((log) => log.removed), [false]);

    const rival = await net.addNode("rival", { "--produce": net.accounts[7].address });
    await net.synced(rival.rpc);
    const winner = await net.finalReceipt(await net.send(3, { value: 2n }, rival.rpc), rival.rpc);
    await net.kill(rival);
    meddle = honest;
    const again = await net.finalReceipt(hash);
    await net.synced();
    assert.notEqual(again.blockHash, doomed.blockHash);
    assert.deepEqual(await net.finalReceipt(winner.transactionHash), winner);
    assert.equal(await net.ask("eth_getTransactionByHash", lostNonce), null);
    assert.equal(await net.ask("eth_getBlockByHash", doomed.blockHash, false), null);
    const logs = await net.ask("eth_getFilterChanges", filter);
    assert.deepEqual(logs.map((log) => [log.removed, log.blockHash]), [[true, doomed.blockHash], [false, again.blockHash]]);
    await net.kill(net.node);
    await net.startNode();
    assert.deepEqual(await net.finalReceipt(hash), again);
    await goesOn(net);
  });
});

test("a producer that forges the state is caught, and its lying backers are disabled", async (t) => {
  const net = await Devnet.start(t, "--validators", "7");
  const chain = `${net.gateway.url}/v1/chains/${net.chain}`;
  await net.finalReceipt(await net.send(0, {}));

  // A forger asks only its allies. An honest gateway drops a block as soon as an honest backer has refused it.
  const liars = (await (await fetch(chain)).json()).backers.slice(0, 2).sort();
  let isForging = true;
  await net.steerGateway((number) => !isForging || liars.includes(number));

  // The node's next block is held back, to be forged.
  let held;
  await net.kill(net.node);
  const hold = (path, body, pass) => {
    if (!path.includes("/prepare") || !holds(body, payment)) return pass();
    held = { parent: /parent=(\w+)/.exec(path)[1], pass };
    return problem(503, "unavailable");
  };
  const payment = await net.sign(1, { value: 1n });
  await net.startNode({ "--gateway": await net.proxy(hold) });
  await net.synced();
  await net.ask("eth_sendRawTransaction", payment);
  await until("a block on the final tip", async () => held && (await (await fetch(chain)).json()).final.id === held.parent);
  const [, bundle] = await held.pass();

  // With the same transactions, the header claims the state in which the payer has kept its money.
  const parent = await block(net.rpc, "finalized");
  const start = bundle.indexOf(viem.toBytes(parent.hash)) - 4;
  const header = bundle.subarray(start, start + 3 + bundle.readUInt16BE(start + 1));
  header.set(viem.toBytes(parent.stateRoot), header.indexOf(viem.toBytes(viem.fromRlp(header)[3])));

  for (const liar of liars) {
    const [validator, orders, clock] = [net.relay.validators[liar], `${net.dir}/orders-${liar}.json`, `${net.dir}/clock-${liar}`];
    fs.writeFileSync(clock, "0");
    fs.writeFileSync(orders, JSON.stringify({ attack: { from_ms: 0, behaviours: ["back-invalid", "approve-blindly"] }, allies: liars, strikes: [], clock }));
    await net.kill(validator);
    net.spawn(`liar-${liar}`, withOptions([`${LATTICE}-rogue`, ...validator.command.slice(2)], { "--orders": orders }));
    await until("the liar's start", async () => (await fetch(`${validator.api}/readyz`)).ok);
  }
  const head = viem.keccak256(header);
  const posted = await (await fetch(`${chain}/blocks?wait=received&parent=${held.parent}&head=${head.slice(2)}`, { method: "POST", body: bundle })).json();
  const witness = net.relay.validators.find((_, number) => !liars.includes(number));
  const ask = async (path) => (await fetch(`${witness.api}/v1/${path}`)).json();
  await until("the verdict", async () => (await ask(`blocks/${posted.id}`)).stage === "invalid");
  await until("the liars' end", async () => `${(await ask("status")).disabled.sort()}` === `${liars}`);

  isForging = false;
  await net.kill(net.node);
  await net.startNode();
  const receipt = await net.finalReceipt(viem.keccak256(payment));
  assert.notEqual(receipt.blockHash, head);
});
