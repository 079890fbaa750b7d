# F136: a read error on the key gave status 78

**Found by** an independent, model-run test of the operators' and officers' tools.

**How it showed.** After one passing read error on `key.json`, systemd did not start the node again.

**Cause.** Every error about the key counted as a mistake in the home. The reverse was wrong too: every error of the log counted as the disk's, so a file of a later version gave status 1 and was tried for ever.

**Fix.** A failed read of the key is an I/O error like any other, and another version needs the operator.

**Tests.** `a_key_that_cannot_be_read_is_worth_another_start_and_a_malformed_one_is_not`, `a_file_of_a_later_version_needs_the_operator`, and `tests/regression/run F136`.

**Cost.** A key that the node's user may not read gives status 1 too, as its settings always did.
