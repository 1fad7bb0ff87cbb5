"""The four forms of the check: who lies, what is produced, and what fails when."""

import dataclasses

from rules import MAX_BYTES


@dataclasses.dataclass
class Chain:
    name: str
    gap_s: float
    sizes: tuple
    interval_ms: int
    wait: str = ""
    upgrade_from: int = 0


@dataclasses.dataclass
class Plan:
    validators: int
    liars: dict  # index: (from when, behaviours)
    chains: list
    calm_s: float
    forge_at_s: float
    # (action, victims, for how long, rest afterwards). Each waits until its victims are back.
    faults: list
    # Killed before every bundle is fetched. With the liars they make a third.
    gone_at_last: list
    read_every_s: float
    # Whether the machine is taken to be fast enough for "well within 6 s".
    timed: bool
    seed: int = 7
    # Adds bursts beyond a credit, the registrar, a hostile owner and questions about readiness.
    wide: bool = False
    # The validators whose answers to hand-ins are recorded, by their place among the founders' cards.
    tapped: tuple = ()
    # Adds the clients of questions.py.
    answers: bool = False
    # A validator that has lost its disk comes back cut off, for this long.
    alone_s: float = 0

    def cuttable(self):
        actions = ("isolate", "wipe", "rollback") if self.alone_s else ("isolate",)
        struck = [i for action, victims, *_ in self.faults if action in actions for i in victims]
        return {i for i in struck if isinstance(i, int)}

    def forgers(self):
        return [i for i, (_, behaviours) in self.liars.items() if "back-invalid" in behaviours]

    def forged_chains(self):
        return [f"forged{i}" for i in range(10 if self.validators > 10 else 1)]

    def chain_names(self):
        others = ["cheat", "twins", "flood"] + (["paused", "hostile", "bursts"] if self.wide else [])
        others += ["rivals"] if self.answers else []
        return [chain.name for chain in self.chains] + others

    def orders(self, i, clock):
        from_s, behaviours = self.liars[i]
        attack = {"from_ms": from_s * 1000, "behaviours": behaviours}
        return {"attack": attack, "allies": list(self.liars), "strikes": [], "clock": str(clock)}


SAVED = "&wait=saved&wait_ms=2000"
FORGER = ["back-invalid", "approve-blindly"]

# 16 validators: 5 may be faulty, and a quorum is 11. Three lie, so two more may fail.
FULL = Plan(
    validators=16,
    liars={
        13: (17, FORGER + ["corrupt-chunks", "double-vote"]),
        14: (17, FORGER + ["withhold-chunks", "garbage"]),
        15: (70, ["false-dispute", "censor", "no-show", "slow-chunks"]),
    },
    chains=[
        Chain("big", 6, (MAX_BYTES, MAX_BYTES), 3000, SAVED),
        Chain("mixed", 2, (1, MAX_BYTES), 1000, SAVED),
        Chain("quick", 0.6, (1, 20000), 300),
        Chain("upgraded", 1.5, (100, 200000), 1000, upgrade_from=40),
    ],
    calm_s=15,
    forge_at_s=20,
    faults=[
        ("kill", [0, 1], 12, 3),
        ("pause", [2, 3], 14, 3),
        ("gateways", ["g-big", "g-quick", "g-flood"], 2, 2),
        ("isolate", [4, 5], 16, 18),
        ("wipe", [6, 7], 2, 2),
        ("rollback", [8, 9], 8, 2),
        ("kill", [10], 0, 0),
        ("kill", [10, 11], 0, 0),
        ("kill", [10, 12], 0, 2),
        ("kill", [0, 1, 2, 3, 6, 8], 18, 8),
        ("isolate", [0, 1, 2, 3, 4, 5, 13], 14, 8),
        ("blackout", [], 3, 8),
        ("wipe", [0], 0, 0),
        ("rollback", [1], 4, 0),
        ("pause", [7, 8, 9, 10, 11, 12], 8, 18),
    ],
    gone_at_last=[2, 3],
    read_every_s=0.7,
    timed=True,
)

# 10 validators: 3 may be faulty, and a quorum is 7. Two lie, so one more may fail.
SHORT = Plan(
    validators=10,
    liars={
        8: (2, FORGER + ["corrupt-chunks", "double-vote"]),
        9: (2, FORGER + ["withhold-chunks"]),
    },
    chains=[
        Chain("mixed", 3, (1, MAX_BYTES), 1000, SAVED),
        Chain("upgraded", 1, (1, 20000), 500, upgrade_from=12),
    ],
    calm_s=3,
    forge_at_s=3,
    faults=[
        ("pause", [0], 3, 0),
        ("isolate", [1], 4, 0),
        ("gateways", ["g-mixed", "g-upgraded"], 0.5, 0),
        ("wipe", [2], 0, 0),
        ("rollback", [3], 3, 0),
        ("kill", [0, 4, 5, 6], 4, 1),
        ("blackout", [], 1, 4),
    ],
    gone_at_last=[7],
    read_every_s=1.5,
    timed=False,
)

# 40 validators: 13 may be faulty, and a quorum is 27. Ten lie, so three more may fail. Only about
# 14 check a block unasked, so collectors must call others in place of those who do not answer.
WIDE = Plan(
    validators=40,
    liars={
        **{i: (10, FORGER + ["no-show", "withhold-proposal"]) for i in range(30, 35)},
        **{i: (10, ["no-show", "over-call", "never-finalize", "withhold-chunks"]) for i in range(35, 37)},
        **{i: (10, ["no-show", "censor", "trickle-forgeries"]) for i in range(37, 39)},
        39: (10, ["late-approval", "junk-entries", "false-dispute"]),
    },
    chains=[
        Chain("mixed", 3, (1, MAX_BYTES), 1000, SAVED),
        Chain("upgraded", 2, (100, 200000), 1000, upgrade_from=20),
    ],
    calm_s=8,
    forge_at_s=12,
    faults=[
        ("kill", [0, 1, 2], 10, 3),
        ("isolate", [3, 4, 5], 18, 3),
        ("gateways", ["g-mixed", "g-paused"], 2, 2),
        ("wipe", [6, 7], 2, 0),
        ("rollback", [8, 9], 6, 0),
        ("pause", [10, 11, 12], 10, 2),
        ("blackout", [], 3, 15),
    ],
    gone_at_last=[13, 14, 15],
    read_every_s=2,
    timed=False,
    wide=True,
    tapped=tuple(range(0, 40, 4)),
)

# 16 validators. Two lie, so three more may fail. Gateways are paused and lose their disks too.
ANSWERS = Plan(
    validators=16,
    liars={
        14: (8, FORGER + ["corrupt-chunks", "double-vote"]),
        15: (8, FORGER + ["withhold-chunks"]),
    },
    chains=[
        Chain("mixed", 2, (1, MAX_BYTES), 1000, SAVED),
        Chain("quick", 0.6, (1, 20000), 300, SAVED),
        Chain("upgraded", 1.5, (100, 200000), 1000, upgrade_from=30),
    ],
    calm_s=8,
    forge_at_s=10,
    faults=[
        ("rollback", [0, 1, 2], 3, 2),
        ("rollback", ["g-rivals"], 6, 3),
        ("wipe", [3, 4, 5], 0, 2),
        ("pause", ["g-rivals", "g-upgraded", "g-quick", 6, 7, 8], 15, 3),
        ("rollback", [9, 10, 11, "g-rivals"], 15, 2),
        ("isolate", [0, 1, 2, 3, 4, 5, 6], 15, 4),
        ("wipe", ["g-rivals", 12], 1, 3),
        ("pause", [7, 8, 9, 10, 11, 12], 14, 4),
        ("blackout", [], 2, 0),
        ("rollback", [3, 4, 5], 2, 8),
    ],
    gone_at_last=[6, 7, 8],
    read_every_s=1.5,
    timed=False,
    tapped=tuple(range(0, 16, 2)),
    answers=True,
    alone_s=3,
)
