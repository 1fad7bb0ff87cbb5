// Has $LATTICE_EVM store a small chain, and saves its folder with its answers, for later releases to open.
//
//   node ethereum/tests/store-folder.mjs ethereum/node/tests/stored/NAME.tar.gz
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import * as viem from "viem";
import { compile, Devnet, until } from "./harness.mjs";

const net = await Devnet.start({ after() {} });
try {
  const token = await net.deploy(0, compile().Token);
  const data = viem.encodeFunctionData({ ...token, functionName: "transfer", args: [net.accounts[9].address, 1n] });
  const hashes = [];
  // So many that the disk has a state beyond the genesis. The restart moves some blocks into tables.
  for (let nonce = 1; Number(await net.ask("eth_blockNumber")) < 140; nonce++) {
    hashes.push(await net.send(0, { nonce, to: token.address, gas: 100_000n, data }));
    await until("a receipt", () => net.ask("eth_getTransactionReceipt", hashes.at(-1)));
    if (nonce === 130) await net.kill(net.node).then(() => net.startNode());
  }
  const { blockNumber } = await net.finalReceipt(hashes.at(-1));
  const balance = viem.encodeFunctionData({ ...token, functionName: "balanceOf", args: [net.accounts[9].address] });
  const asked = [
    ...["0x0", "0x1", blockNumber].map((number) => ["eth_getBlockByNumber", number, true]),
    ...[hashes[0], hashes.at(-1)].map((hash) => ["eth_getTransactionReceipt", hash]),
    ["eth_getProof", token.address, ["0x2"], blockNumber],
    ["eth_call", { to: token.address, data: balance }, blockNumber],
  ];
  const answers = await Promise.all(asked.map(async ([method, ...params]) => ({ method, params, result: await net.ask(method, ...params) })));
  await net.kill(net.node);
  fs.writeFileSync(`${net.dir}/answers.json`, JSON.stringify(answers));
  execFileSync("tar", ["-czf", process.argv[2], "--exclude=LOG*", "-C", net.dir, "node", "answers.json", "ethereum-genesis.json"]);
} finally {
  await net.stop();
}
