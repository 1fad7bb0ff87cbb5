"""The record: one JSON value on each line, for all that clients send and get back."""

import hashlib
import http.client
import json
import threading
import time

SAVED = ("saved", "included", "approved", "disputed", "final")


class Record:
    def __init__(self, path):
        self.file = open(path, "w")
        self.lock = threading.Lock()
        self.began = time.monotonic()
        self.told_saved = set()

    def now(self):
        return round(time.monotonic() - self.began, 4)

    def add(self, kind, **fields):
        event = {"kind": kind, "t": self.now(), **fields}
        line = json.dumps(event, separators=(",", ":"))
        with self.lock:
            if not self.file.closed:
                print(line, file=self.file, flush=True)
        return event

    def close(self):
        with self.lock:
            self.file.close()

    def http(self, server, path, body=None, timeout=15, **notes):
        """One request. A status of 0 means that no whole answer came."""
        event = dict(t0=self.now(), at=server.name, path=path, post=body is not None, **notes)
        event.update(status=0, got=None)
        connection = http.client.HTTPConnection(*server.address, timeout=timeout)
        try:
            connection.connect()
            try:
                connection.request("GET" if body is None else "POST", path, body)
            except (BrokenPipeError, ConnectionResetError):
                pass  # A refusal may come before the whole body has gone.
            answer = connection.getresponse()
            data = answer.read()
            event.update(status=answer.status, type=answer.getheader("Content-Type", ""))
            event.update(retry_after=answer.getheader("Retry-After"))
            if "json" in event["type"]:
                event["got"] = json.loads(data)
            else:
                event.update(sha256=hashlib.sha256(data).hexdigest(), bytes=len(data))
        except (OSError, http.client.HTTPException) as error:
            event["error"] = repr(error)
        finally:
            connection.close()
        if event["post"] and (event["got"] or {}).get("stage") in SAVED:
            self.told_saved.add(event["got"]["id"])
        return self.add("http", **event)

    def stream(self, server, chain, after, for_s):
        """Listens to a chain's events for a while. Returns the last id."""
        event = dict(t0=self.now(), at=server.name, chain=chain, after=after, status=0, events=[])
        connection = http.client.HTTPConnection(*server.address, timeout=for_s)
        try:
            path = f"/v1/chains/{chain}/events"
            connection.request("GET", path, headers={"Last-Event-ID": str(after)})
            answer = connection.getresponse()
            event["status"], fields = answer.status, {}
            while answer.status == 200 and self.now() < event["t0"] + for_s:
                line = answer.readline().decode()
                if not line.endswith("\n"):
                    break
                if line.strip():
                    name, _, value = line.partition(":")
                    fields[name] = value.strip()
                    continue
                if "id" in fields:
                    after = int(fields["id"])
                    event["events"].append([after, json.loads(fields["data"])])
                fields = {}
        except (OSError, http.client.HTTPException) as error:
            event["error"] = repr(error)
        finally:
            connection.close()
        self.add("stream", **event)
        return after


def load(path):
    with open(path) as lines:
        return [json.loads(line) for line in lines]
