"""Lying HTTP servers, at the addresses of dead validators. They all tell the same lie about a block."""

import http.client
import http.server
import json
import re
import threading

NO_BLOCK = "5a" * 32
EXPIRED = {"type": "urn:lattice:problem:expired", "title": "expired", "status": 410, "code": "expired", "detail": "gone"}


class Impostors:
    """`lies` maps a block to "unknown", "expired", or another block whose answers pass for its own."""

    def __init__(self, record, dead, honest, lies):
        def answer(path):
            block = re.match(r"/v1/blocks/(\w+)", path)
            lie = block and lies.get(block[1])
            if lie:
                record.add("lie", path=path, lie=lie)
                if lie == "expired":
                    return 410, "application/problem+json", json.dumps(EXPIRED).encode()
                path = path.split("?")[0].replace(block[1], NO_BLOCK if lie == "unknown" else lie)
            return borrowed(honest, path)

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                try:
                    status, kind, body = answer(self.path)
                    self.send_response(status)
                    self.send_header("Content-Type", kind)
                    self.send_header("Content-Length", str(len(body)))
                    self.end_headers()
                    self.wfile.write(body)
                except (OSError, http.client.HTTPException):
                    pass  # The asker has gone, or the honest one.

            def log_message(self, *_):
                pass

        self.servers = [http.server.ThreadingHTTPServer(validator.address, Handler) for validator in dead]
        for server in self.servers:
            threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()

    def stop(self):
        for server in self.servers:
            server.shutdown()
            server.server_close()


def borrowed(server, path):
    """An honest server's answer, so that a lie has the right form."""
    connection = http.client.HTTPConnection(*server.address, timeout=10)
    try:
        connection.request("GET", path)
        answer = connection.getresponse()
        return answer.status, answer.getheader("Content-Type", ""), answer.read()
    finally:
        connection.close()
