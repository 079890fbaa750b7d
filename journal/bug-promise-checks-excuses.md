# W5: promise check's excuses

**Found by** the project's own records.

**How it shows.** The promise check excuses a snapshot's double votes and gaps in a doomed node's history. It covers no liars, overload, upgrade, full disk or wrong clock.

**Fixed so far.** It no longer excuses `cannot_pay` for a funded key. It catches a refused transaction that lands and a false `pending`, each shown by a planted bug.

The rest is open. The double votes are F2, and there has been no time for the other faults.
