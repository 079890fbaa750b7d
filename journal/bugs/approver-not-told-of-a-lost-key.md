# F135: an approver was not told of a lost key

**Found by** an independent, model-run test of the operators' and officers' tools.

**How it showed.** `proposals` and `approve` showed the return of a retired key as a plain move, and the next dividend went to that key.

**Cause.** The review of an import held only its rows.

**Fix.** It also holds the addresses that come back. They are shown first, and `approve` asks as it does for a large change.

**Test.** `an_approver_must_confirm_the_return_of_a_retired_address`, and `tests/regression/run F135`.

**Cost.** A program that approves such an import needs `--yes`.
