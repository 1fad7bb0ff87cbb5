# Bug 1144: A gateway waits for an epoch that lapsed

**Open.** The second test of the operator's tools at 17f47d9e found it. A gateway that is given the genesis of a change that lapses does not follow the true successor.

In its one run it still gave 503 after 70 s. `through_epochs` waits only for the given epoch.

No fix has been tried, and no test of CI shows it yet.
