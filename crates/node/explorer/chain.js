// One chain's page: its terms, and its final blocks ten at a time.

import { byId, count, fill, html, size } from "./dom.js";

const PAGE = 10;

/**
 * @typedef {(path: string) => Promise<any>} Get
 * @typedef {{id: string, bytes: number}} Final
 */

/** The page's final blocks, by `CHAIN/NUMBER`. They never change, so each is asked for once.
 * @type {Map<string, Final>} */
let known = new Map();

/**
 * @param {string} place
 * @param {string} words
 */
const link = (place, words) => html("a", { href: `#${place}` }, words);

/** @param {any} chain As `/v1/chains/NAME` gives it. */
function terms(chain) {
  const { fuel, memory_bytes, bundle_bytes } = chain.limits;
  /** @param {string[]} hashes */
  const codes = (hashes) => hashes.map((hash) => html("code", {}, hash));
  const rows = [
    ["Blocks", `${count(chain.final.number)} final, ${count(chain.included.number - chain.final.number)} under way`],
    ["Pace", `one in ${count(chain.interval_ms)} ms, ${chain.burst} in a burst`],
    ...(chain.granted_through == null ? [] : [["Shortage", `blocks after ${count(chain.granted_through)} wait for its next turn`]]),
    ["Lent", chain.granted_ms ? `${count(chain.granted_ms)} ms of its reservation` : "nothing now"],
    ["Limits", `${size(bundle_bytes)} a bundle, ${count(fuel)} fuel, ${size(memory_bytes)} of memory`],
    ["Backers", chain.backers.join(", ")],
    ["Final head", ...codes([chain.final.head])],
    ["Rules", ...codes([chain.rules])],
    ["Owner", ...codes([chain.owner])],
    ["Producers", ...codes(chain.producers)],
  ];
  const pairs = rows.flatMap(([name, ...value]) => [html("dt", {}, name), html("dd", {}, ...value)]);
  return html("dl", { className: "terms" }, ...pairs);
}

/**
 * @param {string} name
 * @param {number} number
 * @param {Get} get
 * @returns {Promise<Final>}
 */
async function finalBlock(name, number, get) {
  const { ruling, header } = await get(`v1/chains/${name}/final/${number}?hint=true`);
  return { id: ruling.block, bytes: header.bundle_bytes };
}

/**
 * Pages are counted back from the newest block, unless the reader has chosen an older one.
 * @param {string} name
 * @param {number} newest
 * @param {number | null} chosen
 * @param {Get} get
 */
async function history(name, newest, chosen, get) {
  const top = chosen === null ? newest : Math.min(newest, Math.ceil(chosen / PAGE) * PAGE);
  const numbers = Array.from({ length: Math.min(PAGE, top) }, (_, back) => top - back);
  const before = known;
  known = new Map();
  const row = async (/** @type {number} */ number) => {
    const place = `${name}/${number}`;
    const className = number === chosen ? "chosen" : "";
    try {
      const block = before.get(place) ?? (await finalBlock(name, number, get));
      known.set(place, block);
      const words = [html("code", {}, block.id), html("span", {}, size(block.bytes))];
      return html("li", { className }, link(place, `#${count(number)}`), ...words);
    } catch (error) {
      return html("li", { className }, `#${count(number)}`, html("small", {}, /** @type {Error} */ (error).message));
    }
  };
  const rows = await Promise.all(numbers.map(row));
  const links = [];
  if (top < newest) links.push(link(name, "newest"), link(`${name}/${top + 1}`, "newer"));
  if (top > PAGE) links.push(link(`${name}/${top - PAGE}`, "older"));
  const none = html("p", { className: "empty" }, "It has no final block yet.");
  return [rows.length ? html("ol", { className: "history" }, ...rows) : none, html("nav", {}, ...links)];
}

/**
 * Shows a chain in place of the lanes, or the lanes again if `choice` names no chain.
 * @param {{chain: string, number: number | null} | null} choice
 * @param {Get} get
 */
export async function drawChain(choice, get) {
  const [page, lanes] = /** @type {HTMLElement[]} */ ([byId("chain"), byId("chains")]);
  const chain = choice && (await get(`v1/chains/${choice.chain}?hint=true`).catch(() => null));
  if (choice && chain) {
    const badge = chain.suspended ? [html("span", { className: "badge invalid" }, "suspended")] : [];
    const back = html("a", { href: "#", className: "legend" }, "all chains");
    const blocks = await history(chain.name, chain.final.number, choice.number, get);
    fill(page, [html("h2", {}, chain.name, ...badge, back), terms(chain), ...blocks]);
  }
  page.hidden = !chain;
  lanes.hidden = Boolean(chain);
}
