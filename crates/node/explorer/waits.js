// The wait over time. A stretch in which nothing became final is a gap in the lines.

import { byId, clock, fill, svg } from "./dom.js";

const [LEFT, RIGHT, TOP, BOTTOM] = [40, 476, 8, 128];
const LEAST_SPAN_MS = 60_000;

/** The least of 1, 2, 4, 10, 20, 40... seconds that is no less than `ms`. */
function ceiling(ms) {
  const decade = 10 ** Math.floor(Math.log10(Math.max(ms, 1000)));
  return [1, 2, 4, 10].map((step) => step * decade).find((top) => top >= ms);
}

export function drawWaits({ waits, time_ms }) {
  const text = (x, y, anchor, words) => svg("text", { x, y, "text-anchor": anchor }, words);
  if (!waits.length) {
    fill(byId("waits"), [text(240, 75, "middle", "No block has become final lately.")]);
    return;
  }
  const from = Math.min(waits[0].at_ms, time_ms - LEAST_SPAN_MS);
  const top = ceiling(Math.max(...waits.map((wait) => wait.max_ms)));
  const x = (ms) => LEFT + ((RIGHT - LEFT) * (ms - from)) / (time_ms - from);
  const y = (ms) => BOTTOM - ((BOTTOM - TOP) * ms) / top;
  const line = (className, field) => {
    const steps = waits.map((wait, at) => {
      const joined = at > 0 && wait.at_ms - waits[at - 1].at_ms <= 10_000;
      return `${joined ? "L" : "M"}${x(wait.at_ms).toFixed(1)} ${y(wait[field]).toFixed(1)}h0`;
    });
    return svg("path", { class: className, d: steps.join("") });
  };
  const rules = [0, top / 2, top].flatMap((ms) => [
    svg("line", { x1: LEFT, x2: RIGHT, y1: y(ms), y2: y(ms) }),
    text(LEFT - 6, y(ms) + 4, "end", `${ms / 1000} s`),
  ]);
  fill(byId("waits"), [
    ...rules,
    text(LEFT, 146, "start", clock(from)),
    text(RIGHT, 146, "end", clock(time_ms)),
    line("worst", "max_ms"),
    line("median", "median_ms"),
  ]);
}
