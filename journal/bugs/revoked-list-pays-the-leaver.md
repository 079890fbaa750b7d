# F1149: a list that is proposed again pays by its revoked upload

**Found by** an independent, model-run test of the treasury.

**How it showed.** The leaver was paid, although the newcomer had been entered and `--latest-holders` given.

**Cause.** Any unpaid upload with the same rows was taken up before every check.

**Fix.** One that is not before the board is taken up only if no id in it has been two members'.

**Test.** `tests/regression/run F1149`.

**Cost.** Resuming such an upload looks its members up twice.
