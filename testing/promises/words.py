"""Signs answers with a validator's key, as docs/protocol/reads.md says, so that a liar's words count."""

import hashlib
import json
import struct
from email.message import Message
from pathlib import Path

from signer import blake3, derive_key, sign, text

PRIME = 2**255 - 19
CURVE = -121665 * pow(121666, -1, PRIME)
GENERATOR = (0x216936D3CD6E53FEC0A4E231FDD6DC5C692CC7609525A7B2C9562D608F25D51A, 4 * pow(5, -1, PRIME) % PRIME)


def add(one: tuple[int, int], other: tuple[int, int]) -> tuple[int, int]:
    (x1, y1), (x2, y2) = one, other
    skew = CURVE * x1 * x2 * y1 * y2
    return (x1 * y2 + x2 * y1) * pow(1 + skew, -1, PRIME) % PRIME, (y1 * y2 + x1 * x2) * pow(1 - skew, -1, PRIME) % PRIME


def public_key(secret: bytes) -> bytes:
    scalar, point = int.from_bytes(hashlib.sha512(secret).digest(), "little") % 2**254 // 8 * 8 + 2**254, (0, 1)
    for bit in f"{scalar:b}":
        point = add(add(point, point), GENERATOR) if bit == "1" else add(point, point)
    return (point[1] | point[0] % 2 << 255).to_bytes(32, "little")


class Voice:
    """One validator, from its key file or from that of its seed."""

    def __init__(self, key_file: Path) -> None:
        kept = json.loads(key_file.read_text())["secret"]
        seed = bytes.fromhex(kept if isinstance(kept, str) else kept["seed"])
        self.secret = derive_key("lattice-relay identity key", seed)
        self.public = public_key(self.secret)

    def signature(self, genesis: str, target: str, headers: Message, status: int, body: bytes) -> str:
        """For a GET. It is empty if the request has no nonce."""
        if "lattice-nonce" not in headers:
            return ""
        path, _, query = target.partition("?")
        pairs = [text(pair) for pair in query.split("&") if pair]
        request = bytes.fromhex(headers["lattice-nonce"]) + text("GET") + text(path)
        request += struct.pack("<I", len(pairs)) + b"".join(pairs) + text(headers.get("lattice-header", ""))
        question = blake3(text("question") + blake3(text("request") + request) + blake3(b""))
        word = bytes.fromhex(genesis) + question + struct.pack("<H", status) + blake3(body)
        return sign(self.secret, self.public, blake3(text("word") + word)).hex()
