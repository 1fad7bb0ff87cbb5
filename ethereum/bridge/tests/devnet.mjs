// Real networks, from $LATTICE and $LATTICE_EVM.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import dgram from "node:dgram";
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import os from "node:os";
import { setTimeout as sleep } from "node:timers/promises";

export const { LATTICE = "lattice", LATTICE_EVM = "lattice-evm" } = process.env;

export async function until(what, look) {
  for (const end = Date.now() + 120_000; Date.now() < end; await sleep(50)) {
    const found = await look();
    if (found) return found;
  }
  assert.fail(`never came about: ${what}`);
}

/**
 * The system may give a released port to the next who asks, so this one is below its range and the devnets'.
 * `fetch` refuses some ports below 7,000. The UDP twin is held to keep others off the port.
 */
export function freePort() {
  return until("a free port", async () => {
    const port = randomInt(7500, 9200);
    try {
      await once(dgram.createSocket("udp4").bind(port, "127.0.0.1").unref(), "listening");
      const server = net.createServer().listen(port, "127.0.0.1");
      await once(server, "listening");
      await once(server.close(), "close");
      return port;
    } catch {
      return null;
    }
  });
}

/** Its details, its folder, and `run` for further programs. All of them end with the test. */
export async function startDevnet(test, program, ...options) {
  const [dir, children] = [fs.mkdtempSync(`${os.tmpdir()}/lattice-bridge-`), []];
  const run = (name, ...words) => {
    const log = fs.openSync(`${dir}/log`, "a");
    const child = spawn(name, words, { stdio: ["ignore", log, log] });
    children.push([child, once(child, "exit")]);
    return child;
  };
  test.after(async () => {
    for (const [child] of children) child.kill();
    await Promise.all(children.map(([, ended]) => ended));
    fs.rmSync(dir, { recursive: true });
  });
  const [devnet, path] = [run(program, "devnet", "--dir", `${dir}/net`, ...options), `${dir}/net/devnet.json`];
  await until("its start", () => {
    assert.equal(devnet.exitCode, null, fs.readFileSync(`${dir}/log`, "utf8"));
    return fs.existsSync(path);
  });
  return { ...JSON.parse(fs.readFileSync(path)), dir, path, run };
}
