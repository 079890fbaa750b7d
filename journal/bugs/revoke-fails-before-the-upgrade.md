# F426: `revoke` fails on a chain that runs 0.2.0

**Found by** an independent, model-run test of the changes to the commands, as a lead.

**How it showed.** The present `revoke` said "the contract has no method of that name", while another officer's present `approve` paid.

**Cause.** It calls `revoke_all`, which only the present contracts have.

**Fix.** Where that is missing it calls `revoke`, and says that this covers only an approval that has arrived.

**Test.** `tests/regression/run F426`.

**Cost.** One more trial.

**Still open.** In 0.4.0 a case passed only because it upgraded the chain when `revoke` failed. Its strict check is back, and is expected to fail.
