// What the reader has chosen. The page's address holds it, as `#ID`, `#CHAIN` or `#CHAIN/NUMBER`.

/**
 * @param {string} typed An id, or a chain's name with or without a block's number.
 * @returns {string} What stands for it after the address's `#`.
 */
export function placeOf(typed) {
  const words = typed.replaceAll(",", "").match(/[^\s#/]+/g) ?? [];
  return words.map(encodeURIComponent).join("/").replace(/^(?:0x)?([0-9a-f]{64})$/i, (_, id) => id.toLowerCase());
}

/**
 * @param {string} place
 * @returns {{chain: string, number: number | null} | null} Null for an id, which is too long for a name.
 */
export function chainAt(place) {
  const [, chain, number] = place.match(/^([\w-]{1,40})(?:\/(\d+))?$/) ?? [];
  return chain ? { chain, number: number ? Number(number) : null } : null;
}

/**
 * A chain without a number stands for its newest final block.
 * @param {string} place
 * @param {(path: string) => Promise<any>} get
 * @returns {Promise<{id: string, isFixed: boolean}>}
 */
export async function blockAt(place, get) {
  if (/^[0-9a-f]{64}$/.test(place)) return { id: place, isFixed: true };
  const { chain, number } = chainAt(place) ?? {};
  if (!chain) throw new Error("Give a block's id, a chain's name, or a name and a number.");
  if (number !== null) {
    const proof = await get(`v1/chains/${chain}/final/${number}?hint=true`);
    return { id: proof.ruling.block, isFixed: true };
  }
  const tip = (await get(`v1/chains/${chain}?hint=true`)).final;
  if (tip.number === 0) throw new Error(`${chain} has no final block yet.`);
  return { id: tip.id, isFixed: false };
}
