# Bug 4560: moves of the mesh's port and the API's host can stop all turns

**Open, and not tried.** A tester of the fixes of moves found it, too late for a fix.

**How it showed.** Two of four moved so. The next epoch never started, and a new chain waited for the change. Nothing was lost.

**The cause.** A charter keeps a move only if both its address and its URL are plain. The next epoch inherits one only if its address is not. This one is neither kept nor inherited.

**To try.** Let one function decide both.

The case `a_turn_after_new_ports_and_urls` is expected to fail.
