// The example, between a real tenant and anvil.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { setUp } from "../example.mjs";
import { deploy, read, send } from "../src/contracts.mjs";
import { gather, pay } from "../src/withdrawals.mjs";
import { artifacts, client, flipped, refuses } from "./chain.mjs";
import { LATTICE_EVM, startDevnet } from "./devnet.mjs";

test("a withdrawal is paid once, to whom it names, by the inbox that it names", async (t) => {
  const devnet = await startDevnet(t, LATTICE_EVM, "--listen", "127.0.0.1:0");
  const { coin, outbox, bridge, inbox, tenant } = await setUp(devnet, client, artifacts);
  const [to, thief, chainId] = [`0x${"1".repeat(40)}`, client.account.address, await client.getChainId()];
  const withdraw = (amount, id = chainId) => send(tenant.client, outbox, "withdraw", id, inbox.address, to, amount);
  const claim = (box, number, payee, amount, { root, slot }) => send(client, box, "claim", number, payee, amount, root, slot);
  const note = async (box, { finality, header, account }) => send(client, box, "noteFinal", await bridge.prepare(finality), header, account);
  const inboxFor = (chain) => deploy(client, artifacts.Inbox, bridge.verifier.address, chain, outbox.address);

  const first = await gather(tenant, (await withdraw(42n)).blockNumber, 0n);
  await withdraw(7n, chainId + 1);
  const { blockNumber } = await withdraw(42n);
  const [again, elsewhere, later, absent] = await Promise.all([0n, 1n, 2n, 3n].map((it) => gather(tenant, blockNumber, it)));
  await refuses(claim(inbox, 0n, to, 42n, first), "NotFinal");
  await refuses(note(inbox, { ...later, finality: first.finality }), "OtherBlock");
  await refuses(note(inbox, { ...first, header: flipped(first.header, 100) }), "OtherBlock");
  await refuses(note(inbox, { ...first, account: later.account }), "TrieProofTraversalError");
  await refuses(note(await inboxFor("another"), first), "OtherChain");
  const unsigned = first.finality.replace(JSON.parse(first.finality).header.head, JSON.parse(later.finality).header.head);
  await refuses(note(inbox, { ...later, finality: unsigned }), null, "a head that nobody has signed");

  t.diagnostic(`gas: ${await pay(bridge, inbox, { number: 0n, to, amount: 42n }, first)}`);
  await note(inbox, later);
  await refuses(claim(inbox, 0n, to, 42n, first), "AlreadyPaid");
  await refuses(claim(inbox, 0n, to, 42n, again), "AlreadyPaid");
  await refuses(claim(inbox, 2n, to, 42n, first), null, "one that came later");
  await refuses(claim(inbox, 3n, to, 42n, absent), null, "one that never was");
  await refuses(claim(inbox, 1n, to, 7n, elsewhere), "NotWithdrawn");
  await refuses(claim(inbox, 2n, thief, 42n, later), "NotWithdrawn");
  await refuses(claim(inbox, 2n, to, 43n, later), "NotWithdrawn");
  const twin = await inboxFor(devnet.chain);
  await note(twin, later);
  await refuses(claim(twin, 2n, to, 42n, later), "NotWithdrawn");
  await claim(inbox, 2n, to, 42n, later);
  assert.deepEqual([await read(client, inbox, "balanceOf", to), await read(client, inbox, "totalSupply")], [84n, 84n]);
  assert.equal(await read(tenant.client, coin, "totalSupply"), 1000n - 84n - 7n);

  const example = new URL("../example.mjs", import.meta.url).pathname;
  assert.match((await promisify(execFile)(process.execPath, [example, devnet.path])).stdout, /has 42 coins on anvil/);
});
