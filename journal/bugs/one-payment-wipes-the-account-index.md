# F1126: one payment wipes the index by account

**Found by** an independent, model-run test of nodes under stress.

**How it showed.** After one payment of a base unit, each request for a contract's events made an archive delete its index by account.

**Cause.** That of [F1113](one-request-deletes-all-histories.md). The payment is in the chain, so an index that was made again had it too.

**Fix.** That of F1113.

**Test.** `tests/regression/run F1126`.
