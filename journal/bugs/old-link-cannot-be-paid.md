# F1895: old link cannot be paid

**Found by** an independent, model-run test of the fixes of the console.

**How it showed.** A code that the console of 0.4.0 made for "Invoice 17" was paid with 16 random digits added to its reference. One with a reference of 16 bytes or more was refused as too long.

**Cause.** The fix of [F1622](long-invoice-number-is-dropped.md) took 16 hex digits for the random ending of 0.4.0 only after an empty reference. That release put them after every reference.

**Fix.** They are that ending after any reference. The cost is that F1622 is open again, since the two kinds of link can be the same text.

**Test.** [`console/old_link_cannot_be_paid`](../../tests/regression/cases/console/old_link_cannot_be_paid.py).
