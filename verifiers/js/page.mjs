import { readGenesis, verify } from "./src/index.mjs";

const [[form], [output]] = [document.forms, document.getElementsByTagName("output")];

/** @type {(field: string) => Promise<Uint8Array>} */
const read = async (field) => new Uint8Array(await new Response(new FormData(form).get(field)).arrayBuffer());

form.addEventListener("change", () => {
  output.value = "";
});

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  output.value = "Checking…";
  try {
    const [genesis, proof] = await Promise.all(["genesis", "proof"].map(read));
    const { id, header, epoch } = verify(readGenesis(genesis), proof);
    output.value = `Final: block ${header.number} of ${header.chain}, in epoch ${epoch}\nId ${id}\nHead ${header.head}`;
  } catch (error) {
    output.value = `Not proven: ${/** @type {Error} */ (error).message}`;
  }
});
