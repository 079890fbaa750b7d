# F1040: the empty founder of a grown chain dialled nobody

**Found by** an independent, model-run test of changes of the chain.

**How it showed.** A chain grew from one producer to four. The founder lost its machine, and started elsewhere with the others as seeds. It had no peers and advised `--trust-disk`, with which it made a second chain final.

**Cause.** A producer dialled its seeds only while a producer that it knew of was missing, and by the genesis none was.

**Fix.** A producer on an old, empty or unproven disk dials its seeds until it has recovered. That also covers several founders that find only each other.

**Test.** The case `recovery/lone_founder_never_dials`, which fails on 0.4.0.
