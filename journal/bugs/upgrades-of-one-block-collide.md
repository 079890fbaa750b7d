# F1722: upgrades in one block overwrite each other's record

**Found by** an independent, model-run test of the engine, as a lead.

**How it showed.** Several upgrades of one contract left its line in different helpings of one block. Their receipts were then read with the wrong module, or with none.

**Cause.** The record of an upgrade was keyed by the number of receipts so far, which begins at 0 in each helping.

**Fix.** Under rules 5 it is keyed by the number of the contract's upgrades so far.

**Test.** `upgrades::each_of_many_upgrades_in_one_block_is_known_by_its_own_code` in the ledger, which also shows the fault under rules 4.
