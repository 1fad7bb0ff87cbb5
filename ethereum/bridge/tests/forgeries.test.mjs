// Callers that bypass the library, and minorities that sign.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import { concat, keccak256, pad, size, slice, toHex, zeroHash } from "viem";
import { deploy, read, send } from "../src/contracts.mjs";
import { linkArgument } from "../src/proofs.mjs";
import { Bridge, seating } from "../src/verifier.mjs";
import { artifacts, client, flipped, refuses } from "./chain.mjs";
import { header, MadeUp } from "./made-up.mjs";

const NOTHING = Array(4).fill(zeroHash);

async function founded(size) {
  const epoch = new MadeUp(size);
  const bridge = await Bridge.deploy(client, artifacts, epoch);
  return { epoch, bridge, verify: (proof) => read(client, bridge.verifier, "verify", proof) };
}

test("a quorum is enough, and one fewer is not", async () => {
  for (const size of [4, 5, 6, 7, 96, 97]) {
    const { epoch, bridge, verify } = await founded(size);
    for (const kind of ["quick", "ruled"]) {
      const signedBy = async (count) => verify(await bridge.prepare(epoch[kind](header(), { count })));
      for (const count of [epoch.quorum, size]) assert.equal((await signedBy(count)).number, 1234567n);
      await refuses(signedBy(epoch.quorum - 1), "NoQuorum");
    }
  }
});

test("no byte of a proof can be changed", async () => {
  const { epoch, bridge, verify } = await founded(7);
  function* variants(value) {
    if (typeof value === "number") yield* [value ^ 1, value + 2 ** 20];
    if (typeof value === "string") for (let at = 0; at < size(value); at += 1 + (size(value) >> 4)) yield flipped(value, at, 128);
    if (typeof value !== "object") return;
    for (const [name, part] of Object.entries(value)) {
      for (const other of variants(part)) yield Array.isArray(value) ? value.with(name, other) : { ...value, [name]: other };
    }
  }
  for (const kind of ["quick", "ruled"]) {
    for (const forged of variants(await bridge.prepare(epoch[kind](header())))) await refuses(verify(forged), null, JSON.stringify(forged));
  }
});

test("other signatures and other rulings prove nothing", async () => {
  const { epoch, bridge, verify } = await founded(7);
  await refuses(verify(await bridge.prepare(epoch.ruled(header(), { kind: "_NOTARIZE" }))), "NotFinalized");
  for (const ruling of ["invalid", "upheld", "orphaned", "lapsed", "cleared", "convicted"]) {
    await refuses(verify(await bridge.prepare(epoch.ruled(header(), { ruling }))), "NotRuled");
  }
  const [ruled, other] = [await bridge.prepare(epoch.ruled(header())), await bridge.prepare(epoch.ruled(header()))];
  await refuses(verify({ ...ruled, ruling: [] }), "NotFinalized");
  const withHeaders = (headers) => ({ ...other, quorum: ruled.quorum, ruling: [{ ...other.ruling[0], seal: { ...ruled.ruling[0].seal, headers } }] });
  await refuses(verify(withHeaders(concat([other, ruled].map((it) => it.ruling[0].seal.headers)))), "BrokenChain");
  await refuses(verify(withHeaders("0x")), "BrokenChain");
  // Without any signer the key is zero, and so is its signature.
  const quick = await bridge.prepare(epoch.quick(header(), { count: 7 }));
  const withQuorum = (absent, signature = quick.quorum.signature) => verify({ ...quick, quorum: { absent, signature } });
  await refuses(withQuorum(pad("0xfe", { dir: "right", size: 12 }), NOTHING), "NoQuorum");
  await refuses(withQuorum(quick.quorum.absent, NOTHING), "NotFinalized");
  for (const absent of ["0x", pad("0x", { size: 24 })]) await refuses(withQuorum(absent), "NoQuorum");
});

const point = (it) => concat([it.toAffine().x, it.toAffine().y].flatMap(({ c0, c1 }) => [c0, c1]).map((number) => toHex(number, { size: 64 })));
// Bug 4053. Nothing shows what its constructor did, which may have ordered it deleted, to be made again with other keys.
const strangersPage = async (keys) => (await deploy(client, artifacts.Page, concat(keys))).address;

test("a key that a page's maker has added cannot cancel the others", async () => {
  const [epoch, proof] = [new MadeUp(4), { header: "0x00", ruling: [] }];
  const keys = epoch.keys.map((it) => epoch.keyring.voting(it));
  const listed = `0x${epoch.keys.map((it) => it.identity + it.voting).join("")}`;
  const verifier = await deploy(client, artifacts.Verifier, 1, `0x${epoch.hash}`, keccak256(listed));
  const bridge = new Bridge(client, artifacts, epoch, verifier.address);
  const roll = await bridge.roll(epoch, []);
  const verify = (absent) => read(client, verifier, "verify", { ...proof, quorum: { absent, signature: NOTHING } });
  await refuses(verify("0x"), "NotBegun");
  const rival = new MadeUp(4);
  await refuses(send(client, verifier, "begin", await bridge.roll(rival, [])), "OtherGenesis");
  await refuses(send(client, verifier, "begin", { ...roll, pages: [await strangersPage(keys.map(point))] }), "BadRoll");
  const pages = [await bridge.makePage([...keys.map(point), point(keys.reduce((sum, key) => sum.add(key)))])];
  await send(client, verifier, "begin", { ...roll, pages });
  await refuses(verify(pad("0x08", { dir: "right", size: 12 })), "NoQuorum");
  await refuses(send(client, verifier, "begin", roll), "OtherGenesis");
});

test("only the successor that a quorum has closed for is followed, with its own keys", async () => {
  const { epoch, bridge, verify } = await founded(7);
  const [next, rival, weak] = [epoch.next(1, 2), epoch.next(1, 2), epoch.next(1, 2, { count: 4 })];
  const seats = seating(epoch, await bridge.pages());
  const linkTo = (it) => linkArgument(it.links[0], seats);
  const [link, roll] = [linkTo(next), await bridge.roll(next, [])];
  const follow = (...both) => send(client, bridge.verifier, "follow", ...both);
  await refuses(follow(linkTo(weak), await bridge.roll(weak, [])), "NoQuorum");
  await refuses(follow(link, await bridge.roll(rival, [])), "OtherGenesis");
  await refuses(follow({ ...link, seal: linkTo(rival).seal }, roll), "NotFinalized");
  for (const name of ["rest", "opening", "handover"]) await refuses(follow({ ...link, [name]: flipped(link[name]) }, roll), "OtherGenesis");
  await refuses(follow(link, { ...roll, keys: flipped(roll.keys) }), "OtherGenesis");

  const keys = next.keys.map((it) => next.keyring.voting(it));
  const [first, ...rest] = keys.map(point);
  const withFirst = async (key) => ({ ...roll, pages: [await bridge.makePage([key, ...rest])] });
  await refuses(bridge.makePage([pad("0x5b", { dir: "right", size: 256 }), first, ...rest]), "CouldRun");
  const rolls = {
    "another key": await withFirst(point(bls.G2.Point.BASE)),
    "the key negated": await withFirst(point(keys[0].negate())),
    "a key off the curve": await withFirst(flipped(first, 255)),
    "the true keys on a stranger's page": { ...roll, pages: [await strangersPage([first, ...rest])] },
    "a page of another verifier": await (await founded(7)).bridge.roll(next, []),
    "a page that is not there yet": { ...roll, pages: [client.account.address] },
    "a page too many": { ...roll, pages: [...roll.pages, ...roll.pages] },
    "one place twice": { ...roll, places: concat([slice(roll.places, 0, 2), slice(roll.places, 0, -2)]) },
    "a place too few": { ...roll, places: slice(roll.places, 0, -2) },
  };
  for (const [what, forged] of Object.entries(rolls)) await refuses(follow(link, forged), "BadRoll", what);

  await follow(link, roll);
  await refuses(follow(link, roll), null, "the same link again");
  assert.equal(await read(client, bridge.verifier, "epochHash"), `0x${next.hash}`);
  assert.equal((await verify(await bridge.prepare(next.next(3, 0).next(0, 1).quick(header())))).chain, "ethereum");
});
