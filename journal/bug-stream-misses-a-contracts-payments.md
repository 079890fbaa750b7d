# F146: a stream missed a contract's payments

**Found by** an independent, model-run test of the clients and the network.

**How it showed.** A stream of one `address` listed nothing when a withdrawal or a dividend paid it.

**Cause.** No block says whom a contract paid, and the stream's filter read only the block.

**Fix.** An archive that has every block adds the calls that its index by account shows, and waits for that index.

**Test.** `a_late_archive_tells_which_transaction_changed_each_balance_and_its_entries_add_up` in
`crates/cli/tests/nodes/statements.rs`.

**Cost, and what is left.** Such a stream starts the index, and ends at a block with calls while the index is over 5 s behind.
**Any other node still lists no such payment.** It cannot run an old block again. Listing every call that might have paid would
tell a shop of deposits that it never got, and noting payees as blocks run would read a whole payout on the critical path, and be
lost at a restart.
