# F1292: a late memo fails true books

**Found by** an independent, model-run test of the indexes, the books and the audit.

**How it showed.** A stranger's contract made 16 KiB of events, and then called another, which paid a treasury with a memo. `audit --books` rejected that treasury's books as they were printed.

**Cause.** The fix of F1104 gave a callee's payment its own memo, which the index learns from the ledger. The audit looked for it in the receipt, which holds only the first events. No release had this.

**Fix.** An audit of books watches its ledger's landings as the index does, and keeps the memos of payments to the treasury until their block is checked.

**Test.** `tests/regression/run F1292`.

**Cost.** With `--books`, the replay lists the credits of every call as it lands. This was not timed.
