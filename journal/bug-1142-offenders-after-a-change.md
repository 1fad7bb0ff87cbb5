# Bug 1142: Offenders are misnamed or forgotten after a change

**Open.** The second test of the operator's tools at 17f47d9e found it. After a change, `verify --offences` prints an earlier epoch's indices, and a disabled key that leaves and returns is pardoned.

Each half was run once. The command prints an index without its epoch or key, and `Following::new` looks only at the last epoch.

No fix has been tried, and no test of CI shows it yet.
