#!/usr/bin/env python3
"""A chain's producer, with nothing but the standard library and the gateway's OpenAPI document.

    lattice devnet --chain notes=examples/checksum.wat
    python3 examples/producer.py GATEWAY_URL notes 3

It hands in blocks without waiting for their parents, then prints each one's finality proof on a
line, for `lattice verify`. It sends LATTICE_GATEWAY_TOKEN, if that is set. That goes to another
machine only by https://, unless LATTICE_PLAIN_HTTP is `true`.
"""

import http.client
import ipaddress
import json
import os
import sys
import time
import urllib.error
import urllib.parse
import urllib.request


def is_loopback(host):
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


class Gateway:
    def __init__(self, url):
        self.url, self.token = url.rstrip("/"), os.environ.get("LATTICE_GATEWAY_TOKEN")
        parts = urllib.parse.urlsplit(url)
        is_local = is_loopback(parts.hostname)
        if self.token and parts.scheme != "https" and not is_local and os.environ.get("LATTICE_PLAIN_HTTP") != "true":
            sys.exit(
                f"the token would go to {url} in plain text. "
                "Use https://, or set LATTICE_PLAIN_HTTP=true if nobody else can read that network"
            )
        # A proxy from the environment would take a request for this machine across the network.
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({} if is_local else None))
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
        while True:
            try:
                request = urllib.request.Request(self.url + path, body, headers, method=method)
                if self.token:
                    request.add_unredirected_header("Authorization", f"Bearer {self.token}")
                with self.opener.open(request, timeout=90) as answer:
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
        # The early answer rests on the gateway's disk alone, so a real producer keeps the bundle until it is final.
        parent = gateway.call("post_block", bundle, name=chain, parent=parent, wait="received")["id"]
        blocks.append(parent)
    for block in blocks:
        while (status := gateway.call("block", id=block, wait_ms=30_000))["waiting_for"]:
            print(f"block {status['number']} waits for {status['waiting_for']}", file=sys.stderr)
        if status["stage"] != "final":
            # Only a lost bundle may go on another parent. Any other can still become final on its own.
            parent = "the chain's tip" if "lost_to" in status else status["parent"]
            sys.exit(f"block {status['number']} is {status['stage']}: {status['reason']}; post it again on {parent}")
        print(json.dumps(gateway.call("proof", id=block)))


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    main(*sys.argv[1:])
