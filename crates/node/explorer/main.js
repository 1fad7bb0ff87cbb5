// Polls the validator that served this page, and draws what it says.

import { drawBlock, drawNoBlock } from "./block.js";
import { drawChain } from "./chain.js";
import { drawDisputes } from "./disputes.js";
import { byId, count, fill, html, seconds, size } from "./dom.js";
import { drawLanes, filterLanes } from "./lanes.js";
import { blockAt, chainAt, placeOf } from "./search.js";
import { drawValidators } from "./validators.js";
import { drawWaits } from "./waits.js";

const POLL_MS = 300;
/** The summary grows with the chains, so among many it is asked for less often. */
const POLL_MS_PER_CHAIN = 5;
const PATIENCE_MS = 10_000;
const STALLED_MS = 10_000;

/** The block that is shown until the reader picks one. */
let example = null;
/** A choice whose answer can change no more, and need not be asked for again. */
let settled = null;
/** The id of the block that is shown. */
let shown = null;
/** The number of the validator that serves this page. */
let validator = null;

async function get(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(PATIENCE_MS) });
  const body = await response.json();
  if (!response.ok) throw new Error(body.detail ?? body.title);
  return body;
}

function drawHealth(words, tone) {
  Object.assign(byId("health"), { textContent: words, className: `badge ${tone}` });
}

function drawFigures(view) {
  const recent = view.waits.filter((wait) => wait.at_ms > view.time_ms + view.lag_ms - 60_000);
  const sum = (field) => recent.reduce((total, wait) => total + field(wait), 0);
  const blocks = sum((wait) => wait.blocks);
  const pending = view.chains.flatMap((chain) => chain.blocks).filter((b) => b.wait_ms === null);
  const open = view.disputes.filter((dispute) => dispute.outcome === "open").length;
  const figures = [
    ["Relay height", count(view.height)],
    ["Final in the last minute", count(blocks)],
    ["Longest since inclusion", blocks ? seconds(Math.max(...recent.map((w) => w.max_ms))) : "–"],
    ["Approvals for each", blocks ? (sum((wait) => wait.approvals) / blocks).toFixed(1) : "–"],
    ["Under way", count(pending.length)],
    view.shortage
      ? ["Free to lend", "shortage", "open"]
      : ["Free to lend", `${seconds(view.free_cpu_ms)}, ${size(view.free_bytes)}`],
    ["Open disputes", count(open), open ? "open" : ""],
  ];
  const tile = ([name, value, className = ""]) =>
    html("div", {}, html("dt", {}, name), html("dd", { className }, value));
  fill(byId("figures"), figures.map(tile));
}

async function refreshNetwork() {
  let view;
  try {
    view = await get("v1/explorer");
  } catch {
    document.body.classList.add("stale");
    return drawHealth("no answer, retrying", "invalid");
  }
  document.body.classList.remove("stale");
  validator = view.validator;
  const network = view.genesis.slice(0, 8);
  byId("source").textContent = `network ${network}, as validator ${view.validator} sees it`;
  if (view.height > 0 && view.lag_ms > STALLED_MS) {
    drawHealth(`no relay block for ${seconds(view.lag_ms)}`, "disputed");
  } else {
    drawHealth(view.synced ? "live" : "catching up", view.synced ? "live" : "disputed");
  }
  example ??= view.chains.flatMap((chain) => chain.blocks)[0]?.id;
  Object.assign(byId("change"), { textContent: view.change, hidden: !view.change });
  drawFigures(view);
  drawLanes(view.chains, shown);
  drawWaits(view);
  drawValidators(view);
  drawDisputes(view);
  return view.chains.length * POLL_MS_PER_CHAIN;
}

async function refreshBlock() {
  const place = location.hash.slice(1) || example;
  if (!place) return drawNoBlock("The first block will be shown here.");
  if (place === settled) return;
  settled = null;
  try {
    const { id, isFixed } = await blockAt(place, get);
    const status = await get(`v1/blocks/${id}?hint=true`);
    if (isFixed && validator !== null && ["final", "invalid"].includes(status.stage)) settled = place;
    shown = id;
    // Only its backers keep that. To ask for a pending block's would have the whole network sign.
    const mayHaveOne = status.stage === "final" && status.timeline?.backers.includes(validator);
    drawBlock(status, mayHaveOne && (await get(`v1/blocks/${id}/quick-proof`).catch(() => null)));
  } catch (error) {
    drawNoBlock(error.message);
    // Looking for an unknown block makes the validator ask its peers.
    await new Promise((resume) => setTimeout(resume, 5 * POLL_MS));
  }
}

async function refreshChain() {
  await drawChain(chainAt(location.hash.slice(1)), get);
  return 4 * POLL_MS;
}

/** `refresh` may give a longer pause. */
async function repeat(refresh) {
  let pause_ms;
  try {
    if (!document.hidden) pause_ms = await refresh();
  } finally {
    setTimeout(repeat, Math.max(POLL_MS, pause_ms ?? 0), refresh);
  }
}

byId("search").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = placeOf(new FormData(event.target).get("words"));
  event.target.reset();
  filterLanes("");
});
byId("search").addEventListener("input", (event) => filterLanes(event.target.value));
addEventListener("hashchange", async () => {
  const place = location.hash.slice(1);
  await refreshChain();
  const isWholeChain = !byId("chain").hidden && chainAt(place)?.number === null;
  if (place) byId(isWholeChain ? "chain" : "block").scrollIntoView({ block: "nearest" });
});
repeat(refreshChain);
repeat(refreshNetwork);
repeat(refreshBlock);
