# Bug 4560: moves of the mesh's port and the API's host can stop all turns

**Fixed.** A tester of the fixes of moves found it.

**How it showed.** Two of four moved so. The next epoch never started, and a new chain waited for the change. Nothing was lost.

**The cause.** A charter keeps a move only if both its address and its URL are plain. The next epoch inherited one only if its address was not. This one was neither kept nor inherited.

**The fix.** The second test is gone: the next epoch follows every move of the last that it may, as the service does. That also covers a move that came after the turn's call. It costs nothing.

**The tests** are `a_turn_inherits_a_move_of_the_port_that_its_charter_lacks`, and in the long tier the case `a_turn_after_new_ports_and_urls`.
