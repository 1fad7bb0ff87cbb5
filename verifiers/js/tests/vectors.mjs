// Plays the vectors of `golden/proofs`, in Node and in a browser alike.

import { Refusal, readGenesis, verify } from "../src/index.mjs";

// `read` gives the text of a file there. Each genesis is read once, so what it remembers is tested too.
export async function play(read) {
  const lists = await Promise.all(["cases.json", "quick-cases.json"].map(read));
  const [cases, epochs, wrong] = [lists.flatMap((it) => JSON.parse(it)), new Map(), []];
  const names = new Set(cases.flatMap((it) => [it.genesis, it.proof]));
  const files = new Map(await Promise.all([...names].map(async (name) => [name, await read(name)])));
  for (const { name, genesis, proof, edit = [0, 0, ""], trust_epoch: trustEpoch, block, refusal } of cases) {
    const [base, [at, length, text]] = [files.get(proof), edit];
    let verdict;
    try {
      if (!epochs.has(genesis)) epochs.set(genesis, readGenesis(files.get(genesis)));
      verdict = verify(epochs.get(genesis), base.slice(0, at) + text + base.slice(at + length), { trustEpoch }).id;
    } catch (error) {
      verdict = error instanceof Refusal ? error.code : error.stack;
    }
    if (verdict !== (block ?? refusal)) wrong.push(`${name}, on ${genesis}: ${verdict}, and not ${block ?? refusal}`);
  }
  return { played: cases.length, wrong };
}
