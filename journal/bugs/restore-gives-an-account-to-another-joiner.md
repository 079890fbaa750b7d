# F3242: after a restore, one joiner's account went to another

**Found by** a model-run test of 0.6.0.

**How it showed.** Two members joined, and a restore lost that. When they joined again their addresses had changed places, and a payment to one reached the other.

**Cause.** A joiner got the lowest number that the restored register had not had.

**Fix.** After a loss, on any rules, the numbers go on from one that follows from the new timeline's hash. [The hold](../the-hold.md#accounts) has the options.

**Test.** [`losses/restore_gives_an_account_to_another_joiner`](../../tests/regression/cases/losses/restore_gives_an_account_to_another_joiner.py).
