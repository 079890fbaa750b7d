# F2025: a refund stays with a removed row

**Found by** an independent, model-run test of the commands and the console.

**How it showed.** A sheet gave a member a new key, and kept her old row under another id. That row was removed again, but her returned cash-out went to the lost key.

**Cause.** `Found::owner` took the last holder of the request's address for its true owner, even a row that was added after the request.

**Fix.** The address counts as another member's only if they are still in the register (F2190), were moved to it, or had it before. A present member who is moved to it by mistake still draws the refund until that is corrected: the chain then holds just what it would after a true correction.

This rule has since been replaced: see [refunds in doubt](../refunds-in-doubt.md).

**Test.** [`treasury/refund_stays_with_a_removed_row`](../../tests/regression/cases/treasury/refund_stays_with_a_removed_row.py).
