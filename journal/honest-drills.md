# Drills score each class, under a stated genesis, through gateways and with fixed work

## Fixed work

The constant of 2,500 steps a millisecond is from a busy machine, until a quiet one has measured it.
