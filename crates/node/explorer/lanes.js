// Each chain is a lane, and its blocks slide along it from stage to stage.

import { byId, count, html, seconds } from "./dom.js";

/** Where each stage starts and how wide it is, in percent of a lane. */
const ZONES = {
  included: [0, 12],
  checking: [12, 18],
  disputed: [30, 12],
  approved: [42, 12],
  final: [54, 46],
};
const PITCH = 3.75;
const GAP = 0.55;

const lanes = new Map();

const zoneOf = (block) => (block.stage in ZONES ? block.stage : "final");

function zones(labelled) {
  return Object.entries(ZONES).map(([stage, [left, width]]) => {
    const zone = html("div", { className: `zone ${stage}` }, labelled ? (stage === "final" ? "ended" : stage) : "");
    Object.assign(zone.style, { left: `${left}%`, width: `${width}%` });
    return zone;
  });
}

function newLane(name) {
  const track = html("div", { className: "track" }, ...zones(false));
  const number = html("span", { className: "number" });
  const label = html("span", { title: name }, html("a", { href: `#${name}` }, name));
  const row = html("div", { className: "lane" }, label, track, number);
  return { row, track, number, marks: new Map() };
}

function describe(chain, block) {
  const name = `${chain.name} #${block.number}: ${block.stage}`;
  return block.wait_ms === null ? name : `${name} after ${seconds(block.wait_ms)}`;
}

function place(mark, block, peers) {
  const [start, width] = ZONES[zoneOf(block)];
  const rank = peers.indexOf(block);
  // A crowded zone squeezes its marks; it never spills into the next.
  const pitch = Math.min(PITCH, (width - GAP) / peers.length);
  mark.style.left = `${start + GAP + rank * pitch}%`;
  mark.style.width = `${pitch - Math.min(GAP, pitch / 4)}%`;
  mark.style.setProperty("--fade", block.stage === "final" ? Math.max(0.25, 0.95 - rank * 0.09) : 1);
}

function drawLane(lane, chain, chosen) {
  lane.number.textContent = count(chain.final);
  const gone = new Set(lane.marks.keys());
  const firstSight = gone.size === 0;
  for (const block of chain.blocks) {
    gone.delete(block.id);
    let mark = lane.marks.get(block.id);
    if (!mark) {
      mark = lane.track.appendChild(html("a", { href: `#${block.id}` }));
      lane.marks.set(block.id, mark);
      // A block may pass every stage between two polls. It still comes in from the left.
      if (!firstSight) mark.dataset.arriving = "";
    }
    mark.className = `mark ${block.stage}${block.id === chosen ? " chosen" : ""}`;
    mark.title = describe(chain, block);
    place(mark, block, chain.blocks.filter((other) => zoneOf(other) === zoneOf(block)));
  }
  for (const id of gone) {
    lane.marks.get(id).remove();
    lane.marks.delete(id);
  }
}

export function drawLanes(chains, chosen) {
  if (!byId("stages").children.length) byId("stages").append(...zones(true));
  byId("no-chains").hidden = chains.length > 0;
  if (chains.length !== lanes.size || chains.some((chain) => !lanes.has(chain.name))) {
    const names = chains.map((chain) => chain.name);
    names.sort(new Intl.Collator("en", { numeric: true }).compare);
    lanes.clear();
    for (const name of names) lanes.set(name, newLane(name));
    byId("lanes").replaceChildren(...names.map((name) => lanes.get(name).row));
    const row = Math.max(14, Math.min(32, Math.floor(560 / chains.length)));
    byId("lanes").style.setProperty("--row", `${row}px`);
  }
  for (const chain of chains) drawLane(lanes.get(chain.name), chain, chosen);
}

/**
 * Leaves the lanes whose names hold what is being typed, or all if none does.
 * @param {string} typed
 */
export function filterLanes(typed) {
  const part = typed.trim().split(/[\s#/]/)[0].toLowerCase();
  const fits = (/** @type {string} */ name) => name.toLowerCase().includes(part);
  const isName = [...lanes.keys()].some(fits);
  for (const [name, { row }] of lanes) row.hidden = isName && !fits(name);
}
