"""A hostile producer's own signer, for headers that `lattice submit` would not make. It is for tests only: its signatures give the key away."""

import hashlib
import json
import struct

IV = (0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19)
NEXT = (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
LANES = ((0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15), (0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14))
ORDER = 2**252 + 27742317777372353535851937790883648493


def compress(state, block, counter, flags):
    turn = lambda word, by: (word >> by | word << 32 - by) & 0xFFFFFFFF
    words = struct.unpack("<16I", block.ljust(64, b"\0"))
    s = [*state, *IV[:4], counter, 0, len(block), flags]
    for _ in range(7):
        for i, (a, b, c, d) in enumerate(LANES):
            for word, first, second in ((words[2 * i], 16, 12), (words[2 * i + 1], 8, 7)):
                s[a] = s[a] + s[b] + word & 0xFFFFFFFF
                s[d] = turn(s[d] ^ s[a], first)
                s[c] = s[c] + s[d] & 0xFFFFFFFF
                s[b] = turn(s[b] ^ s[c], second)
        words = [words[i] for i in NEXT]
    return [s[i] ^ s[i + 8] for i in range(8)]


def blake3(data, key=IV, mode=0, first_chunk=0, root=8):
    """The last two are for its own subtrees."""
    if len(data) > 1024:
        left = 1 << (len(data) - 1).bit_length() - 1
        halves = blake3(data[:left], key, mode, first_chunk, 0) + blake3(data[left:], key, mode, first_chunk + left // 1024, 0)
        return struct.pack("<8I", *compress(key, halves, 0, mode | 4 | root))
    state = key
    for at in range(0, len(data) or 1, 64):
        state = compress(state, data[at : at + 64], first_chunk, mode | (at == 0) | (2 | root) * (at + 64 >= len(data)))
    return struct.pack("<8I", *state)


def derive_key(purpose, material):
    return blake3(material, struct.unpack("<8I", blake3(purpose.encode(), mode=32)), 64)


def sign(secret, public, message):
    """The nonce is the key itself, which spares the arithmetic of the curve."""
    number = lambda data: int.from_bytes(hashlib.sha512(data).digest(), "little")
    scalar = number(secret) % 2**254 // 8 * 8 + 2**254
    challenge = number(2 * public + b"\x0dlattice-relay" + message)
    return public + (scalar * (1 + challenge) % ORDER).to_bytes(32, "little")


def text(value):
    return struct.pack("<I", len(value)) + value.encode()


def signed(net, header):
    """The hex that a hand-in carries, signed with the key `a`."""
    hashes = lambda *names: b"".join(bytes.fromhex(header[name]) for name in names)
    body = text(header["chain"]) + struct.pack("<Q", header["number"]) + hashes("parent", "parent_head", "head", "rules")
    body += struct.pack("<I", header["bundle_bytes"]) + hashes("chunk_root") + bytes(3)  # No stated time, one part, and no mail.
    genesis, public = bytes.fromhex(next(net.v[0].data.glob("belongs-to.*")).name.split(".")[1]), bytes.fromhex(net.keys["a"])
    secret = bytes.fromhex(json.loads((net.folder / "a.key").read_text())["secret"])
    return (body + public + sign(secret, public, blake3(text("header") + genesis + body))).hex()
