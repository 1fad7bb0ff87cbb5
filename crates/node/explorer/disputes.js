// Open disputes first, then the newest that have ended.

import { byId, fill, html } from "./dom.js";

const SHOWN = 8;

function row(dispute, size) {
  const bar = (side) => {
    const part = html("i", { className: side });
    part.style.width = `${(100 * dispute[side]) / size}%`;
    return part;
  };
  const { valid, invalid, accuser, outcome } = dispute;
  return html(
    "div",
    { className: "dispute", title: `Accused by validator ${accuser}` },
    html("a", { href: `#${dispute.block}` }, `${dispute.chain} #${dispute.number}`),
    html("span", { className: `badge ${outcome}` }, outcome),
    html("div", { className: "votes" }, bar("valid"), bar("invalid")),
    html("small", {}, `${valid} for, ${invalid} against`, html("span", {}, ` · accuser ${accuser}`)),
  );
}

export function drawDisputes({ disputes, validators, two_thirds, chains }) {
  // Under a long list of chains it would be out of sight.
  const column = byId(chains.length > 24 ? "narrow" : "wide");
  if (byId("disputes-panel").parentElement !== column) column.append(byId("disputes-panel"));
  const more = disputes.length > SHOWN ? `; ${SHOWN} of ${disputes.length} shown` : "";
  byId("disputes-note").textContent = `${two_thirds} matching votes end one${more}`;
  const rows = disputes.slice(0, SHOWN).map((dispute) => row(dispute, validators.length));
  const none = html("p", { className: "empty" }, "No block has been accused lately.");
  fill(byId("disputes"), rows.length ? rows : [none]);
}
