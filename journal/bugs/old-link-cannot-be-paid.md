# F1895: old link cannot be paid

**Found by** an independent, model-run test of the fixes of the console.

**How it showed.** A code that the console of 0.4.0 made for "Invoice 17" was paid with 16 random digits added to its reference. One with a reference of 16 bytes or more was refused as too long.

**Cause.** The fix of [F1622](long-invoice-number-is-dropped.md) took 16 hex digits for the random ending of 0.4.0 only after an empty reference. That release put them after every reference.

**Tried and undone.** They counted as that ending after any reference. That opened F1622 again, since the two kinds of link can be the same text.

**Decision.** A payment with a wrong reference does more harm than an old code that must be printed again. So a reference is taken whole, [the upgrade notes](../../docs/upgrading.md) give the step, and this bug's test is gone.
