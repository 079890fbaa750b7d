# F1112: one payment hides a contract's events

**Found by** an independent, model-run test of the record of clients' requests.

**How it showed.** After a stranger's contract had paid one base unit to a certain address, no archive could list another contract's events.

**Cause.** That of [F1113](one-request-deletes-all-histories.md). The payment is in the chain, so an index that was made again had it too.

**Fix.** That of F1113. The index of 0.4.0 is not converted, because a payment and an event of one call had the same key, and one of them is gone.

**Test.** `tests/regression/run F1112`. Its case `index_of_0_4_0_is_made_again` upgrades an archive that has saved such an index.
