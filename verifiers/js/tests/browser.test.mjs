import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { json } from "node:stream/consumers";
import { test } from "node:test";

const ROOT = new URL("../../../", import.meta.url);
const FLAGS = `--headless --disable-gpu --disable-quic --no-first-run --disable-sync --no-proxy-server
  --disable-background-networking --disable-component-update --disable-dev-shm-usage --remote-debugging-pipe`;

// It is added to `index.html`, whose form it fills in as a person would.
const SCRIPT = `<script type="module">
  const report = (body) => fetch("/report", { method: "POST", body: JSON.stringify(body) });
  const read = async (name) => (await fetch("/golden/proofs/" + name)).text();
  const [form, output] = ["form", "output"].map((it) => document.querySelector(it));
  async function submit(names) {
    for (const [field, name] of Object.entries(names)) {
      const chosen = new DataTransfer();
      chosen.items.add(new File([await read(name)], name));
      form.elements[field].files = chosen.files;
    }
    form.requestSubmit();
    while (output.value.endsWith("…")) await new Promise((done) => setTimeout(done, 20));
    return output.value;
  }
  try {
    const played = await (await import("./tests/vectors.mjs")).play(read);
    const good = await submit({ genesis: "first.genesis.json", proof: "third.proof.json" });
    report({ ...played, good, bad: await submit({ proof: "later.proof.json" }) });
  } catch (error) {
    report({ wrong: [error.stack] });
  }
</script>`;

test("Chromium agrees with every vector, and the page gives its verdicts", { timeout: 600_000 }, async (context) => {
  const server = createServer(async (request, response) => {
    const { pathname } = new URL(request.url, "http://localhost");
    if (pathname === "/report") server.emit("report", await json(request));
    const [file, isPage] = [await readFile(new URL(`.${pathname}`, ROOT)).catch(() => ""), pathname.endsWith(".html")];
    response.writeHead(file ? 200 : 404, { "content-type": isPage ? "text/html" : "text/javascript" });
    response.end(isPage ? file + SCRIPT : file);
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const profile = await mkdtemp(`${tmpdir()}/verifier-`);
  const flags = [
    ...FLAGS.split(/\s+/),
    `--user-data-dir=${profile}`,
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
  ];
  // As root it cannot use its sandbox.
  if (process.getuid() === 0) flags.push("--no-sandbox");
  const page = `http://127.0.0.1:${server.address().port}/verifiers/js/index.html`;
  const browser = spawn("chromium", [...flags, page], { stdio: ["ignore", "ignore", "ignore", "pipe", "pipe"] });
  const ended = once(browser, "exit").then(() => [{ wrong: ["Chromium has ended"] }]);
  context.after(async () => {
    // Chromium ends, with all its helpers, when its pipe closes.
    for (const pipe of browser.stdio.slice(3)) pipe.destroy();
    await ended;
    await rm(profile, { recursive: true, maxRetries: 10 });
  });
  const [{ played, wrong, good, bad }] = await Promise.race([once(server, "report"), ended]);
  assert.deepEqual(wrong, []);
  assert.ok(played > 400);
  assert.match(good, /^Final: block 1 of notes, in epoch 3/);
  assert.match(bad, /^Not proven: the proof is from another genesis/);
});
