// Reads a genesis on several of Node's threads, since hundreds of validators take one for many seconds.

import { once } from "node:events";
import { availableParallelism } from "node:os";
import { parentPort, Worker, workerData } from "node:worker_threads";
import { checkKeys, readUnchecked } from "./src/genesis.mjs";
import { Keyring } from "./src/signatures.mjs";

/** A thread takes as long to start as it takes for this many validators. */
const LEAST_SHARE = 32;

/** @type {(file: string | Uint8Array, leastShare?: number) => Promise<import("./src/epochs.mjs").Epoch>} */
export async function readGenesisOnThreads(file, leastShare = LEAST_SHARE) {
  const epoch = readUnchecked(file);
  const size = Math.max(leastShare, Math.ceil(epoch.keys.length / availableParallelism()));
  const others = [];
  for (let start = size; start < epoch.keys.length; start += size) {
    const share = { members: epoch.keys.slice(start, start + size) };
    others.push(new Worker(new URL(import.meta.url), { workerData: share }));
  }
  const own = async () => checkKeys(epoch.keys.slice(0, size), epoch.keyring);
  const reports = others.map(async (worker) => epoch.keyring.adopt((await once(worker, "message"))[0]));
  await Promise.all([...reports, own()]);
  return epoch;
}

if (parentPort) {
  const keyring = new Keyring();
  checkKeys(workerData.members, keyring);
  parentPort.postMessage(keyring.parsed());
}
