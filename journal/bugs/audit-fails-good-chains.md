# F105: `audit` fails a good chain for ever

**Found by** an independent, model-run test of backup, restore, upgrade and audit, which also gave the lead about cancels.

| It showed when | Cause | Fix |
| --- | --- | --- |
| a long call asked `is_contract` of an address that its own block deployed later | P6 ran the call again on the state after the block | the later deployments are taken out of that state, so the call is still compared |
| a treasury was busy at an upgrade | P2 did not know that a move mends a released treasury's storage | storage is compared with what the move leaves, but only where it replaced the module |
| a call waited through a cancel and started in one block | its origin held a count of cancels that no state has | such a call is left out of P6, as others that waited are |

**Wrong guess.** The first try also took back cancels that followed a call's start. A cancel runs before a call of its own block, so the test could not
bring that about, and the code went.

**Tests.** `crates/audit/tests/audit/alarms.rs`. All three failed before. Two of them plant the real fault beside the false alarm, and see it caught.

**Cost.** One more pass over the contracts in the block of a move. P6 covers slightly fewer calls.
