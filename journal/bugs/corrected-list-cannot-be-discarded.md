# F2318: a corrected list cannot be discarded

**Found by** an independent, model-run test of several years of a cooperative.

**How it showed.** A list's correction was paid under the same id. `discard` then asked to revoke the first one's proposal, which `proposals` hides.

**Cause.** The fund kept a proposed list even when its id was taken, so that it could never be paid.

**Fix.** `discard_list` ends such a proposal itself. The modules of 0.4.0 still refuse.

**Test.** [`treasury/corrected_list_cannot_be_discarded`](../../tests/regression/cases/treasury/corrected_list_cannot_be_discarded.py).
