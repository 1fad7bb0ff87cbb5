"""What the explorer's page says of made-up answers (bug 4041). Node runs it once, on a stand-in for the browser."""

import json
import pathlib
import shutil
import subprocess
import tempfile
import unittest

PAGE = pathlib.Path(__file__).parents[3] / "crates/node/explorer"
BROWSER = """
const answers = JSON.parse(process.argv[1]), places = {};
const element = () => ({
  children: [], style: { setProperty() {} }, classList: { add() {}, remove() {} }, addEventListener() {},
  append(...more) { this.children.push(...more); }, replaceChildren(...all) { this.children = all; },
});
const getElementById = (id) => (places[id] ??= element());
Object.assign(globalThis, {
  document: { body: element(), createElement: element, createElementNS: () => ({ ...element(), setAttribute() {} }),
    getElementById },
  location: { hash: `#${answers.blocks.id}` }, addEventListener() {}, setTimeout() {},
  fetch: async (path) => ({ ok: true, json: async () => answers[path.split("/")[1]] }),
});
const words = (it) => it.children?.flatMap(words) ?? [it];
process.on("exit", () => console.log(JSON.stringify([words(places.figures), words(places.block)])));
await import("./main.js");
"""
WAIT = {"at_ms": 99_000, "blocks": 3, "approvals": 6, "median_ms": 500, "max_ms": 900}
VIEW = {"genesis": "", "height": 9, "time_ms": 100_000, "waits": [WAIT], "chains": [], "disputes": [], "validators": []}
TIMES = {"included_ms": 1, "drawn_ms": 2, "approved_ms": None, "disputed_ms": 3, "ended_ms": 4}
BLOCK = {"id": "0" * 64, "number": 1, "stage": "orphaned", "header": {"bundle_bytes": 1},
         "timeline": {**TIMES, "height": 1, "backers": [0, 1]}}


def shown(lag_ms=0, reason=None):
    answers = json.dumps({"explorer": {**VIEW, "lag_ms": lag_ms}, "blocks": {**BLOCK, "reason": reason}})
    with tempfile.TemporaryDirectory() as folder:
        shutil.copytree(PAGE, folder, dirs_exist_ok=True)
        pathlib.Path(folder, "package.json").write_text('{"type": "module"}')
        return json.loads(subprocess.check_output(["node", "--input-type=module", "-e", BROWSER, answers], cwd=folder))


class Explorer(unittest.TestCase):
    def test_the_last_minute_goes_on_in_a_stall(self):
        for lag_ms, count in (0, "3"), (58_000, "3"), (60_000, "0"):
            figures = shown(lag_ms)[0]
            self.assertEqual(figures[figures.index("Final in the last minute") + 1], count)

    def test_a_lapsed_block_has_its_own_reason(self):
        words = shown(reason="it overran its time")[1]
        self.assertIn("it overran its time", words)
        self.assertNotIn("ancestor", str(words))
