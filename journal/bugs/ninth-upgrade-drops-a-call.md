# F1549: a waiting call is dropped at the ninth upgrade that it meets

**Found by** the project's own records, which admitted it.

**How it showed.** It called nine contracts whose locks lifted in turn, and then failed with `cannot_call` and paid for a first run.

**Cause.** A run that is undone is not paid for, so their number was limited to eight.

**Fix.** Under rules 5 the tries have no limit, but grow rarer. See [Waiting for a callee's upgrade](../blocked-calls.md).

**Test.** `calls::blocked::a_call_outwaits_any_number_of_upgrades_for_its_usual_fee_and_fills_no_blocks_meanwhile` in the ledger, and `tests/regression/run F1549`.

**Cost.** Past its eighth upgrade, a call can wait an eighth longer than it had to.
