"""Relays in front of some validators' APIs, which record how backers refuse the gateways' hand-ins."""

import contextlib
import json
import re
import socket
import socketserver
import threading

REQUEST = re.compile(rb"(?:GET|POST) (/[^ ?]*)\S* HTTP/1\.1\r\n")
PROBLEM = re.compile(rb'\{"type":"urn:lattice:problem:[^{}]*\}')
AHEAD = "/v1/hand-in/ahead"
HAND_INS = ("/v1/hand-in", AHEAD, "/v1/admission")


def tap(record, validator, address):
    """Passes every byte on unchanged. A connection has one request at a time, so an error answers the newest."""

    class Handler(socketserver.BaseRequestHandler):
        path, unread, sent, agreed = None, b"", 0, False

        def handle(self):
            with contextlib.suppress(OSError), socket.create_connection(validator.address) as behind:
                for end in (self.request, behind):
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=(self.request, behind, self.asked), daemon=True).start()
                pump(behind, self.request, self.answered)

        def asked(self, data):
            if request := REQUEST.match(data):
                self.path, self.unread, self.sent = request[1].decode(), b"", 0
            self.sent += len(data)

        def answered(self, data):
            if self.path in HAND_INS:
                self.unread += data
                if data.startswith(b"HTTP/1.1 "):
                    self.agreed = data.startswith(b"HTTP/1.1 200")
                    if self.agreed and self.path == AHEAD:
                        record.add("warm", at=validator.name)
                if problem := PROBLEM.search(self.unread):
                    self.unread = b""
                    notes = dict(path=self.path, sent=self.sent, agreed=self.agreed)
                    record.add("refusal", at=validator.name, got=json.loads(problem[0]), **notes)

    class Server(socketserver.ThreadingTCPServer):
        daemon_threads, request_queue_size = True, 128

    server = Server(address, Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def pump(source, sink, watch):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 18):
            watch(data)
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_WR)
