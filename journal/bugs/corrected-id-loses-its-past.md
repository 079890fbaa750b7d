# F102: a corrected id loses its past

**Found by** an independent, model-run test of what the project's own records admitted.

**How it showed.** A member whose id 0.1.0 had corrected, and who then left or was moved, had no vote and no statement.

**Cause.** 0.1.0 kept only the last id to leave each address, so the second change replaced the only record of the
first.

**Fix.** In the move to rules 3 the ledger calls the new register's `take_over`, which collects the addresses that each
id left. A row of an old snapshot whose id has vanished from every record belongs to the member whose id first had its
address.

**Test.** `a_corrected_id_keeps_its_past_whatever_the_first_release_did_next` in
`crates/treasury/tests/sandbox/heritage.rs`.

**Cost, and what is left.** The first block of rules 3 reads every departure twice and writes up to five records for
each, in the interpreter. That took 6.6 s for 100,000 departures, in one run on a loaded machine. If the corrected id was moved twice, the order of its addresses is unknown, and it gets
nothing.

**Still open.** In 0.4.0 a case passed only because it linked the member by hand before it looked. Its strict check is back, and is expected to fail.
