"""When the judge takes a new id for an old one, on made-up records. A was posted, and B is said to replace it."""

import pathlib
import sys
import unittest

sys.path.insert(0, str(pathlib.Path(__file__).parents[1]))
import judge

SETUP = {"kind": "setup", "t": 0, "n": 4, "retention_s": 86400, "genesis": "", "liars": []}
HEADER = {"chain": "a", "number": 2, "parent": "P", "head": "h", "rules": "r", "bundle_bytes": 9, "chunk_root": "4"}


def answer(t, block, header, **more):
    got = {"id": block, "stage": "received", "header": header, **header, **more}
    post = {"recipe": ["a"], "chain": "a", "parent": "P"}
    return {"kind": "http", "t0": t, "t": t, "at": "g", "path": "/", "status": 200, "got": got, **post}


def is_another_block(changes, **more):
    repeat = answer(2, "B", {**HEADER, "chunk_root": "6", **changes}, **more)
    return any(judge.same(judge.History([SETUP, answer(1, "A", HEADER), repeat])))


class Restated(unittest.TestCase):
    def test_other_chunks_make_no_other_block(self):
        self.assertFalse(is_another_block({}, replaces="A"))

    def test_the_old_id_must_be_named(self):
        self.assertTrue(is_another_block({}))

    def test_nothing_else_may_differ(self):
        for change in ({"parent": "Q"}, {"head": "i"}, {"number": 3}, {"bundle_bytes": 8}, {"rules": "s"}):
            self.assertTrue(is_another_block(change, replaces="A"), change)
