"""The twin of rules.wat, and the bundles. A record holds a bundle's recipe, never its bytes."""

import functools
import hashlib
import itertools
import pathlib
import random
import struct

ZERO = "00" * 32
MAX_BYTES = 5 * 1024 * 1024
PLAIN, SPIN, TRAP = 0, 254, 255
UPGRADED_STEP = 1000
K, WORD = 6364136223846793005, 2**64


def module(step=1):
    text = pathlib.Path(__file__).with_name("rules.wat").read_text()
    return text.replace("$step i64 (i64.const 1)", f"$step i64 (i64.const {step})")


def recipe(rng, size, mark=PLAIN):
    return (rng.getrandbits(60), size, mark, rng.randrange(40))


def bundle(recipe):
    seed, size, mark, work = recipe
    return (bytes([mark, work]) + random.Random(seed).randbytes(size))[:size]


@functools.lru_cache(maxsize=None)
def sha256(recipe):
    return hashlib.sha256(bundle(recipe)).hexdigest()


@functools.lru_cache(maxsize=None)
def head(parent_head, recipe, step=1):
    """The right new head, or None if the bundle is invalid."""
    _, size, mark, _ = recipe
    if mark != PLAIN or not 1 <= size <= MAX_BYTES:
        return None
    data = bundle(recipe) + bytes(-size % 8)
    words = memoryview(data).cast("Q")
    a, b, c, d = struct.unpack("<4Q", bytes.fromhex(parent_head))
    lanes = (
        a * K + sum(words),
        b * K + sum(itertools.accumulate(words)),
        (c | 1) * pow(K, 1 + data[1] * 10000, WORD) + size,
        d + step,
    )
    return struct.pack("<4Q", *(lane % WORD for lane in lanes)).hex()
