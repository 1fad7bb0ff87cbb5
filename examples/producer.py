#!/usr/bin/env python3
"""A chain's producer, with nothing but the standard library and the gateway's OpenAPI document.

    lattice devnet --chain notes=examples/checksum.wat
    python3 examples/producer.py GATEWAY_URL notes 3

It hands in blocks without waiting for their parents, then prints each one's finality proof on a
line, for `lattice verify`. It sends LATTICE_GATEWAY_TOKEN, if that is set.
"""

import http.client
import json
import os
import sys
import time
import urllib.error
import urllib.parse
import urllib.request


class Gateway:
    def __init__(self, url):
        self.url = url.rstrip("/")
        self.operations = {
            operation["operationId"]: (method.upper(), path, operation.get("parameters", []))
            for path, methods in self.send("GET", "/openapi.json")["paths"].items()
            for method, operation in methods.items()
        }

    def call(self, operation, body=None, **arguments):
        method, path, parameters = self.operations[operation]
        places = {parameter["name"]: parameter["in"] for parameter in parameters}
        query = {name: value for name, value in arguments.items() if places[name] == "query"}
        return self.send(method, path.format(**arguments) + "?" + urllib.parse.urlencode(query), body)

    def send(self, method, path, body=None):
        """Tries until there is an answer. Every request that this program makes may be repeated."""
        headers = {"Content-Type": "application/octet-stream"}
        if token := os.environ.get("LATTICE_GATEWAY_TOKEN"):
            headers["Authorization"] = f"Bearer {token}"
        while True:
            try:
                request = urllib.request.Request(self.url + path, body, headers, method=method)
                with urllib.request.urlopen(request, timeout=90) as answer:
                    return json.load(answer)
            except urllib.error.HTTPError as error:
                if "Retry-After" not in error.headers:
                    sys.exit(f"{method} {path}: {json.load(error)['detail']}")
                time.sleep(int(error.headers["Retry-After"]))
            except (OSError, http.client.HTTPException) as error:
                print(f"the gateway does not answer: {error}", file=sys.stderr)
                time.sleep(1)


def main(url, chain, count):
    gateway = Gateway(url)
    parent = gateway.call("chain", name=chain)["included"]["id"]
    blocks = []
    for _ in range(int(count)):
        bundle = f"a note from {time.time()}".encode()
        # Naming the parent is what makes a repeated post harmless.
        parent = gateway.call("post_block", bundle, name=chain, parent=parent)["id"]
        blocks.append(parent)
    for block in blocks:
        while (status := gateway.call("block", id=block, wait_ms=30_000))["waiting_for"]:
            print(f"block {status['number']} waits for {status['waiting_for']}", file=sys.stderr)
        if status["stage"] != "final":
            sys.exit(f"block {status['number']} is {status['stage']}: {status['reason']}")
        print(json.dumps(gateway.call("proof", id=block)))


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    main(*sys.argv[1:])
