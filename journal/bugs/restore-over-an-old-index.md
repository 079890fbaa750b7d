# F133: a restore left the lost chain's index by account in use

**Found by** an independent, model-run test of the operators' and officers' tools.

**How it showed.** A lone archive that was restored with `data/accounts` in place served the lost chain's history, as of a block far above its final one.

**Cause.** The saved books were compared with the chain only when their next block came.

**Fix.** Nothing is served until their last block has been found on the final chain. Books that are ahead of it, or on another branch, are made again.

**Test.** `an_index_by_account_that_a_restore_left_in_place_is_not_believed`, and `tests/regression/run F133`.

**Cost.** An archive that starts behind its books makes them again, even if its peers would have brought it back to the same chain.
