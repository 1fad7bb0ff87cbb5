"""The rules on forks, on made-up records. P is the parent, A its saved child, and B the sibling."""

import pathlib
import sys
import unittest

sys.path.insert(0, str(pathlib.Path(__file__).parents[1]))
import judge


def told(t, block, stage, post=False):
    header = {"chain": "a", "number": 1, "parent": "0"} if block == "P" else {"chain": "a", "number": 2, "parent": "P"}
    got = {"id": block, "stage": stage, "header": header, **header}
    answer = {"kind": "http", "t0": t, "t": t + 0.1, "at": "g", "path": "/", "status": 200, "got": got}
    return {**answer, "recipe": [block]} if post else answer


SAVED, DROP, FORK = told(10, "A", "saved"), told(15, "P", "dropped"), told(30, "B", "received", True)
BACK = [told(18, "P", "received", True), told(20, "P", "final")]
SETUP = {"kind": "setup", "t": 0, "n": 4, "retention_s": 86400, "genesis": "", "liars": []}
RESTART = {"kind": "fail", "t": 16, "at": "g", "why": "down"}
FORKS = {
    "plain": [SAVED, FORK],
    "the gateway restarted after the parent's drop": [SAVED, DROP, RESTART, *BACK, FORK],
    "the parent was dropped before A was saved": [told(5, "P", "dropped"), SAVED, FORK],
    "A was saved again": [SAVED, DROP, *BACK, told(22, "A", "saved", True), FORK],
    "A was posted again": [SAVED, DROP, *BACK, told(22, "A", "received", True), FORK],
    "the drop answers an earlier request": [SAVED, {**DROP, "t0": 9}, FORK],
    "the dropped parent was final": [told(5, "P", "final"), SAVED, DROP, FORK],
    "A was dropped before it was saved": [told(5, "A", "dropped"), SAVED, FORK],
}
ALLOWED = {
    "A went with its parent": [SAVED, DROP, *BACK, FORK],
    "A's drop was asked about only later": [SAVED, FORK, told(40, "A", "dropped")],
}


class Siblings(unittest.TestCase):
    def test_every_fork_is_caught_and_nothing_else(self):
        for name, events in {**FORKS, **ALLOWED}.items():
            with self.subTest(name):
                self.assertEqual(any(judge.siblings(judge.History([SETUP, *events]))), name in FORKS)

    def test_a_saved_block_may_not_lose_to_a_sibling_that_was_signed_before_it(self):
        """Bug 197, which `siblings` cannot see."""
        for stage in "backed", "saved":
            events = [told(5, "B", "received", True), told(10, "A", stage, True), told(20, "B", "final")]
            history = judge.History([SETUP, *events])
            self.assertFalse(any(judge.siblings(history)))
            self.assertEqual(any(judge.unbeaten(history)), stage == "saved")


if __name__ == "__main__":
    unittest.main()
