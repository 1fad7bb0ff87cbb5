# Bug 1743: A gateway that has crossed does not ask the old validators for moves

**Open.** The test of the operator's fixes at 2f5c0929 found it.

It was stopped while all new validators moved, and then gave 503, although the old ones knew the places. The client of its start has no forebear. No fix has been tried, and no test of CI shows it.
