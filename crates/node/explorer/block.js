// One block's timeline, from its status.

import { byId, clock, count, fill, html, seconds } from "./dom.js";

const ENDS = {
  final: "it can never be undone",
  invalid: "its backers are disabled",
  orphaned: "it will never be final",
};

/** Each step is a name, a class, a time if it is known, and some words. */
function steps({ timeline: line, stage, saved_ms, reason }, quick) {
  if (!line) return [[stage, "included", saved_ms, ""]];
  const votes = `${line.votes_valid} votes for it, ${line.votes_invalid} against`;
  const timed = [
    ["included", "included", line.included_ms, `at relay height ${count(line.height)}`],
    ["drawn", "checking", line.drawn_ms, "the beacon drew its checkers"],
    ["approved", "approved", line.approved_ms, `by ${line.approvals}, at level ${line.level}`],
    ["disputed", "disputed", line.disputed_ms, votes],
    [stage, stage, line.ended_ms, (stage === "orphaned" && reason) || (ENDS[stage] ?? "")],
  ];
  const all = [
    ["backed", "included", null, `by validators ${line.backers.join(" and ")}`],
    ["saved", "included", null, `${line.receipts} validators signed for their chunks`],
    ...timed.filter((step) => step[2] !== null).sort((a, b) => a[2] - b[2]),
  ];
  if (quick) all.splice(-1, 0, ["proven", "final", null, `${bitsOf(quick.signers)} validators signed its quick proof`]);
  return all;
}

const bitsOf = (hex) => BigInt(`0x${hex}`).toString(2).replaceAll("0", "").length;

function timeline(status, quick) {
  const start = status.timeline?.included_ms;
  const when = (name, ms) => {
    if (ms === null) return "";
    return name === "included" || start === undefined ? clock(ms) : `+${seconds(ms - start)}`;
  };
  const item = (className, ...[name, words, time]) =>
    html("li", { className }, html("b", {}, name), html("span", {}, words), html("time", {}, time));
  const items = steps(status, quick).map(([name, tone, ms, words]) => item(tone, name, words, when(name, ms)));
  if (status.waiting_for) items.push(item("next", "waiting", `for ${status.waiting_for}`, ""));
  if (["approved", "disputed"].includes(status.stage)) {
    items.push(item("next", "ruling", "it is still to come, and its producer may have a quick proof already", ""));
  }
  return html("ol", { className: "steps" }, ...items);
}

/** `quick` is its quick proof, if this validator has gathered one. */
export function drawBlock(status, quick) {
  const { id, chain, number, stage, parent, header } = status;
  const link = (href, words) => html("a", { href }, words);
  const links = [link(`v1/blocks/${id}/bundle`, `bundle (${count(header.bundle_bytes)} bytes)`)];
  if (stage in ENDS) links.push(link(`v1/blocks/${id}/proof`, "proof"));
  if (quick) links.push(link(`v1/blocks/${id}/quick-proof`, "quick proof"));
  if (number > 1) links.push(link(`#${parent}`, "parent"));
  fill(byId("block"), [
    html("h2", {}, `${chain} #${count(number)}`, html("span", { className: `badge ${stage}` }, stage)),
    html("code", {}, id),
    timeline(status, quick),
    html("nav", {}, ...links),
  ]);
}

export function drawNoBlock(why) {
  fill(byId("block"), [html("h2", {}, "Block"), html("p", { className: "empty" }, why)]);
}
