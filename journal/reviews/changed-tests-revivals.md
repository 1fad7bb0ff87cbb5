# Tests that changed with the revivals' fixes

| test | why | what replaces it | why that is as strict |
|---|---|---|---|
| `nobody_goes_on_without_a_report_unless_its_operator_says_so` | A report has two more fields | The liar's report has the new layout, and is bound | It still names an item that nobody has, and must not count |
| The helper `play` in `migrate/src/tests/liars.rs` | A new test has four meetings | It waits for all that it is given, and not for three | The earlier tests give it three |
| The helper `revive` in `revivers.py` | It ran only as many at once as the first epoch had validators, so a fifth never came | It runs them all at once | No case's validators, limits or checks changed |
