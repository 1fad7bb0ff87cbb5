"""A lying API in front of a validator: liar.py HOST PORT TRUE_PORT [echo|late]

It answers at once, and changes its lie every two seconds by the wall clock, so that all liars tell the same one.
With `echo` it repeats what the validator at TRUE_PORT says without consulting anybody, which is old if that one is cut off.
With `late` it repeats what that validator said up to 8 s ago.
"""

import http.client
import http.server
import json
import sys
import time

host, port, true_port = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
echo, late = bool(sys.argv[4:]), sys.argv[4:] == ["late"]
said = {}
DENIALS = [(404, "unknown-block"), (410, "expired"), (410, "no-record"), (404, "not-final"), (404, "unknown-chain")]
REFUSALS = [(422, "invalid-block"), (403, "unknown-producer"), (409, "wrong-parent"), (403, "suspended"), (404, "unknown-parent")]
STAGES = ["final", "invalid", "approved", "orphaned", "received", "included"]


def problem(status, code):
    body = dict(type=f"urn:lattice:problem:{code}", title=code, status=status, code=code, detail="\x1b[2Ja lie")
    return status, "application/problem+json", json.dumps(body).encode()


def twist(got, turn):
    if isinstance(got, list):
        return []
    if "stage" in got:
        got["stage"] = STAGES[turn % len(STAGES)]
    if "synced" in got:
        got.update(height=got["height"] + 10**6, disabled=[0, 1])
    if "schedule" in got:
        got["final"]["number"] = got["included"]["number"] = turn % 3 * 10**6
        got["suspended"] = turn % 4 == 0
    if "state_witness" in got:
        twist(got["chain"], turn)
    elif "seal" in got:
        got["ruling"]["kind"] = "invalid"
    return got


class Handler(http.server.BaseHTTPRequestHandler):
    def answer(self, status, kind, body):
        self.send_response(status)
        self.send_header("Content-Type", kind)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_POST(self):
        self.answer(*problem(*REFUSALS[int(time.time()) // 2 % len(REFUSALS)]))

    def do_GET(self):
        turn = int(time.time()) // 2
        if not echo and turn % 7 < 3 and self.path.startswith(("/v1/blocks/", "/v1/chains/")):
            return self.answer(*problem(*DENIALS[turn % len(DENIALS)]))
        connection = http.client.HTTPConnection(host, true_port, timeout=5)
        connection.request("GET", self.path if "admission" in self.path else self.path.split("?")[0] + "?hint=true")
        true = connection.getresponse()
        kind, body = true.getheader("Content-Type", ""), true.read()
        if true.status == 200 and not echo:
            body = json.dumps(twist(json.loads(body), turn)).encode() if "json" in kind else body[::-1]
        answer = true.status, kind, body
        if late:
            path, now = self.path.split("?")[0], time.monotonic()
            said[path] = recent = [old for old in said.get(path, ()) if old[0] > now - 8] + [(now, answer)]
            answer = recent[0][1]
        self.answer(*answer)

    def log_message(self, *_):
        pass


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 128

    def handle_error(self, *_):
        pass  # The asker has gone, or the validator.


Server((host, port), Handler).serve_forever()
