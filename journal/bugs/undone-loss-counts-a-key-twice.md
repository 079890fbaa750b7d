# F2771: An undone loss counts a key twice

**How it showed.** A key had voted in two rows. The board called it the lost key of the wrong member, and then of the right one. The tally counted both votes.

**Cause.** A statement denied a key only to the member whose row had it last. `rekey --lost` can give it to someone else, and the next statement left that standing.

**Fix.** The register records whose lost key the board has called it, and the next statement denies it to them.

[One owner for each key](../one-owner-for-each-key.md) has since replaced that record.

**Test.** [`treasury/undone_loss_counts_a_key_twice`](../../tests/regression/cases/treasury/undone_loss_counts_a_key_twice.py).
