# Bug 2842: one wish to leave stopped all turns of a full network

**Fixed.** A reader of the rule found it, before any turn had run.

A successor refuses an opening whose chains do not fit it, and the roll took no account of that. What validators can carry falls with one leaver, and even with some newcomers.
So on a network that the registrar had filled, every attempt named the same unfit set. No disabled validator would have gone, and no key been renewed.

The roll now takes the most changes that fit, and says so when somebody waits for room. A turn that changes the terms keeps the size, since the terms may state other machines.
`nobody_comes_or_goes_whom_the_chains_leave_no_room_for` shows it.

**What is left.** A registration during an attempt can still make it unfit. Nobody endorses it then, and the next attempt follows within two hours. Terms that do not fit stop turns until their signers take them back.
