# F32: one officer lapses all payments

**Found by** the project's own records, which admitted it.

**How it showed.** One officer lapses every pending payment by cancelling a waiting call, and cancelling a spare last
approval lapses the real one.

**Cause.** A cancel undoes all of a call's writes, so the contract sees only a count of cancels, and cannot tell which
proposal one was for.

**Test.** `known-bugs/run F32` shows the first part.

**Cost, and what is left.** It is open. docs/treasury.md promises that every approval lapses at a cancel, and that is
what keeps a spare approval from restarting a cancelled payment. A narrower rule needs the ledger to show contracts the
cancelled input, and gives that promise up. Nothing wrong is paid, and the others can remove the officer, since that
approval never lapses at a cancel.
