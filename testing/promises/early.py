"""A case's post that names no wait asks for the early answer, so that its next fault meets a block on its way."""

import re

POST = re.compile(r"/v1/chains/[^/]+/blocks(\?.*)?")


def asking_early(path: str) -> str:
    """Earlier releases refuse `wait=received`. Every release takes `wait_ms=0`, and then waits for nothing."""
    if not POST.fullmatch(path) or "wait" in path.partition("?")[2]:
        return path
    return path + ("?" if "?" not in path else "" if path.endswith(("?", "&")) else "&") + "wait_ms=0"


def as_asked(status: int, is_early: bool) -> int:
    """For a case, 200 is "as far as I asked". The early answer is 202 now, and was 200. The record has the true one."""
    return 200 if is_early and status == 202 else status
