// One cell for each validator, in the order of the genesis.

import { byId, fill, html } from "./dom.js";

const MEANINGS = {
  live: "seems to be taking part",
  down: "has not been heard from",
  disabled: "signed on the losing side of a dispute",
};

export function drawValidators({ validators }) {
  const numbered = validators.length <= 100;
  byId("validators").style.setProperty("--cell", numbered ? "26px" : "9px");
  const cell = (standing, index) => {
    const title = `Validator ${index} ${MEANINGS[standing]}`;
    return html("i", { className: standing, title }, numbered ? index : "");
  };
  fill(byId("validators"), validators.map(cell));
  const key = ([standing, title]) => {
    const total = validators.filter((other) => other === standing).length;
    return html("span", { title }, html("i", { className: standing }), `${total} ${standing}`);
  };
  fill(byId("standings"), Object.entries(MEANINGS).map(key));
}
