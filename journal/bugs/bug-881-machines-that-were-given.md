# Bug 881: a plan ignored machines that were given

**Fixed.** `ceremony show` printed `machines.workers 6` where the option is `--cores 8`, so its output did not make the same plan again.
The same table of names tells `ceremony plan --follows` which options were given. So by reading, `--cores 8`, `--link-mbit 500` and `--blocks-per-s 150`, the defaults,
were ignored in silence, and a successor kept its predecessor's machines.

The test is `machines_that_are_given_count_also_if_they_are_the_default`.
