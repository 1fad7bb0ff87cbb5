"""A case registers itself with `@case`, in any file of this folder. So no list has to name it."""

import importlib
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal, TypeVar

Play = TypeVar("Play", bound=Callable[[Any], object])
# CI plays `landing` before a change lands, and the others in its long tier: `alone` with no case beside it.
Tier = Literal["landing", "long", "alone"]


@dataclass(frozen=True)
class Case:
    play: Callable[[Any], object]
    tier: Tier
    open_bug: int | None
    on_disk: bool


_cases: dict[str, Case] = {}


def case(tier: Tier, *, open_bug: int | None = None, on_disk: bool = False) -> Callable[[Play], Play]:
    """A case with an `open_bug` must fail. One that is `on_disk` needs a real disk for temporary files."""

    def register(play: Play) -> Play:
        assert play.__name__ not in _cases, f"two cases are called {play.__name__}"
        _cases[play.__name__] = Case(play, tier, open_bug, on_disk)
        return play

    return register


def every_case() -> dict[str, Case]:
    for path in sorted(Path(__file__).parent.glob("*.py")):
        if "\n@case(" in path.read_text("utf-8"):
            importlib.import_module(path.stem)
    return _cases
