# F1080: small payouts stall an archive

**Found by** an independent, model-run test of the engine.

**How it showed.** One call staged two million credits and never landed. 600 payouts to 330 accounts then left an archive's index far behind, and every history answered 503.

**Cause.** All layers share one tree, in the order of accounts. To list one layer's credits, the archive read them all.

**Fix.** The archive's ledger remembers the payees of layers of up to 65,536 credits, and looks those up. It reads the whole tree only for a larger layer, or if it does not find as many credits as the layer has.

**Test.** `a_layer_is_listed_whole_with_any_hints_and_with_all_it_reads_no_other_credit` in the ledger, and `tests/regression/run F1080`.

**Cost.** Up to 32 MiB of addresses on an archive.

**Left.** Each small layer that was staged before a restart still costs one pass.
