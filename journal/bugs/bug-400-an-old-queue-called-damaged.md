# Bug 400: A gateway called the first release's queue damaged

**Fixed.** Started on a directory of the first release, a gateway said that a queued block was damaged, and told its operator to delete it. It should have named `lattice change gateway`.
The carry-over's test against the old program found it. It was never released.

Two changes met. The header grew by two fields, and the directory's format kept its version, since its genesis hash already kept old directories out. Then gateways
learnt to open the directory of any earlier epoch, and the first release's network is one.

The format now has version 3, and version 2 gets the advice to carry it over. A format whose bytes change needs a new version even where another check seems to cover it.
