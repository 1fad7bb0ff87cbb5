"""Lying HTTP servers, at the addresses of dead validators. They all tell the same lie about a block."""

import http.client
import http.server
import json
import threading

NO_BLOCK = "5a" * 32
EXPIRED = {"type": "urn:lattice:problem:expired", "title": "expired", "status": 410, "code": "expired", "detail": "gone"}


def lies_about(blocks, honest):
    """The false answer for each path: "unknown", "expired", or what is true of another block."""
    lies = {}
    for i, block in enumerate(blocks):
        for part in ("", "/proof", "/ruling", "/bundle"):
            if i % 3 == 0:
                lie = 410, "application/problem+json", json.dumps(EXPIRED).encode()
            else:
                lie = borrowed(honest, f"/v1/blocks/{NO_BLOCK if i % 3 == 1 else blocks[i - 1]}{part}")
            lies[f"/v1/blocks/{block}{part}"] = lie
    return lies


class Impostors:
    """Where they have no lie, they repeat what an honest validator says."""

    def __init__(self, record, dead, honest, lies):
        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                if lie := lies.get(self.path.split("?")[0]):
                    record.add("lie", path=self.path, status=lie[0])
                try:
                    status, kind, body = lie or borrowed(honest, self.path)
                    self.send_response(status)
                    self.send_header("Content-Type", kind)
                    self.send_header("Content-Length", str(len(body)))
                    self.end_headers()
                    self.wfile.write(body)
                except (OSError, http.client.HTTPException):
                    pass  # The asker has gone, or the honest one.

            def log_message(self, *_):
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 128

        self.servers = [Server(validator.address, Handler) for validator in dead]
        for server in self.servers:
            threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()

    def stop(self):
        for server in self.servers:
            server.shutdown()
            server.server_close()


def borrowed(server, path):
    connection = http.client.HTTPConnection(*server.address, timeout=30)
    try:
        connection.request("GET", path)
        answer = connection.getresponse()
        return answer.status, answer.getheader("Content-Type", ""), answer.read()
    finally:
        connection.close()
