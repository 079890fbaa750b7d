# F1920: cancel lapses a corrected ballot

**Found by** an independent, model-run test of the fixes of bank runs and record dates.

**How it showed.** Cancelling a mistaken ballot's opening lapses the corrected one, if their question is long.
While a tally runs, Ann proposes a ballot and forgets a choice. She proposes it again with that choice, which
is another proposal, and cancels the first. The second then fails as lapsed, since the chain keeps only 128
bytes of what was cancelled. With --control the question is short.

**Cause.** ledger world/cancels.rs keeps 128 bytes of the input, and the SDK's `began_with` takes any action with that start for the same. A question of about 115 bytes hides the choices and the deadline. Long amendments are cut likewise.

**Fix.** The ledger also keeps the input's hash and its last 32 bytes. The register and the ballots put the basis from those bytes after their own action, and compare the hash.
Of a waiting input of over 1,024 bytes the ledger reads only the start, so the fault remains for those. Keeping whole inputs would have made each reading dearer. The fund still compares the start, which holds a payment's whole name.

**Test.** [`treasury/cancel_lapses_a_corrected_ballot`](../../tests/regression/cases/treasury/cancel_lapses_a_corrected_ballot.py).
