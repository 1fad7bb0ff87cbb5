// What a chain's team meets over time: other rules, crowds, and new nodes.
import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import https from "node:https";
import { connect } from "node:net";
import { test } from "node:test";
import { promisify } from "node:util";
import { Devnet, LATTICE, rpc, until } from "./harness.mjs";

const RELEASE_4 = "dbfcd1be";

test("one chain", async (t) => {
  const net = await Devnet.start(t);
  const info = async () => (await fetch(`${net.gateway.url}/v1/chains/${net.chain}`)).json();
  let nonce = 0;
  const run = async (fields) => net.finalReceipt(await net.send(0, { nonce: nonce++, ...fields }));
  const rulesOf = async ({ blockNumber }) => (await (await fetch(`${net.gateway.url}/v1/chains/${net.chain}/final/${Number(blockNumber)}?wait_ms=20000`)).json()).header.rules;

  /** Gives the hash of the new rules, once the gateway knows them. */
  async function offer(name, module) {
    const before = (await info()).rules;
    fs.writeFileSync(`${net.dir}/${name}`, module);
    await promisify(execFile)(LATTICE, ["chain", "upgrade", net.chain, `${net.dir}/${name}`, "--genesis", net.genesis, "--key", `${net.dir}/producer.key`]);
    return until("the offer", () => info().then(({ rules }) => rules !== before && rules));
  }

  await t.test("the devnet's ports are none that the system gives away", () => {
    const [least] = fs.readFileSync("/proc/sys/net/ipv4/ip_local_port_range", "utf8").split(/\s/);
    for (const url of [net.rpc, net.gateway.url]) assert(Number(new URL(url).port) < Number(least), url);
  });

  await t.test("rules that are only offered, and refuse its blocks, stop nothing (bug 4066)", async () => {
    const old = (await info()).rules;
    await offer("refusing.wat", `(module (memory (export "memory") 100) (func (export "alloc") (param i32) (result i32) (i32.const 0))
      (func (export "validate") (param i32 i32 i32) (result i32) unreachable))`);
    assert.equal(await until("its proof", rulesOf.bind(null, await run({}))), old);
  });

  await t.test("the module of release 4 passes its blocks (bug 4057)", async () => {
    const module = execFileSync("git", ["show", `${RELEASE_4}:ethereum/rules/ethereum.wasm`], { cwd: new URL(".", import.meta.url), maxBuffer: 1 << 23 });
    const rules = await offer("release-4.wasm", module);
    await until("a block under it", async () => (await rulesOf({ blockNumber: await net.finalized() })) === rules);
    const creation = { to: undefined, gas: 200_000n };
    const { contractAddress } = await run({ ...creation, data: "0x605b5f5360015ff3" });
    // It creates an account with the same code, and then calls the old one.
    const receipt = await run({ ...creation, data: `0x67605b5f5360015ff35f52600860185ff0505f5f5f5f5f73${contractAddress.slice(2)}5af100` });
    assert.equal(receipt.status, "0x1");
  });

  await t.test("a new node denies nothing until it has caught up, through HTTPS (bugs 4056 and 4076)", async (t) => {
    const paid = await run({});
    const openssl = (words) => execFileSync("openssl", words.split(" "), { cwd: net.dir, stdio: "ignore" });
    const newKey = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes";
    fs.writeFileSync(`${net.dir}/names`, "subjectAltName=IP:127.0.0.1\n");
    openssl(`req -x509 ${newKey} -subj /CN=authority -keyout ca.key -out ca.pem`);
    openssl(`req ${newKey} -subj /CN=gateway -keyout tls.key -out tls.csr`);
    openssl("x509 -req -in tls.csr -CA ca.pem -CAkey ca.key -CAcreateserial -extfile names -out tls.pem");
    let givesBundles = false;
    const [key, cert] = ["tls.key", "tls.pem"].map((name) => fs.readFileSync(`${net.dir}/${name}`));
    const server = https.createServer({ key, cert }, async ({ url }, response) => {
      if (url.endsWith("/bundle") && !givesBundles) return response.destroy();
      const pass = async (answer) => response.writeHead(answer.status).end(Buffer.from(await answer.arrayBuffer()));
      await fetch(net.gateway.url + url).then(pass).catch(() => response.destroy());
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    t.after(() => server.close().closeAllConnections());
    process.env.LATTICE_CA_FILE = `${net.dir}/ca.pem`;
    const follower = await net.addNode("follower", { "--produce": null, "--gateway": `https://127.0.0.1:${server.address().port}` });
    await until("the tip's number", async () => Number((await rpc(follower.rpc, "eth_syncing")).highestBlock) >= Number(paid.blockNumber));
    await assert.rejects(rpc(follower.rpc, "eth_getTransactionReceipt", paid.transactionHash), /is syncing/);
    givesBundles = true;
    await net.synced(follower.rpc);
    assert.deepEqual(await rpc(follower.rpc, "eth_getTransactionReceipt", paid.transactionHash), paid);
    await net.kill(follower);
  });

  await t.test("idle connections leave it files for its disk (bug 4068)", async () => {
    await net.kill(net.node);
    const { pid } = net.spawn("node", ["sh", "-c", 'ulimit -n 256 && exec "$@"', "sh", ...net.node.command]);
    await net.synced();
    const idle = Array.from({ length: 250 }, () => connect(new URL(net.rpc).port, "127.0.0.1").on("error", () => {}));
    const files = () => fs.readdirSync(`/proc/${pid}/fd`).length;
    await until("the crowd", () => files() > 128);
    const { number } = (await info()).final;
    await until("another block", async () => (await info()).final.number > number);
    assert(files() < 200, `${files()}`);
    for (const one of idle) one.destroy();
  });
});
