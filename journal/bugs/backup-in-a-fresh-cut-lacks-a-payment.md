# F3310: a backup of a node that has just lost its link is called current

**Found by** a model-run test of 0.6.0.

**How it showed.** It lacked a payment that was final before the command began.

**Cause.** The command took "not stale" for "has every final block", but a node stays current for three block times.

**Fix.** It reads the final height as any client does, which takes no answer older than itself. The first attempt failed every backup, and the case passed on that. Its control now demands success.

**Test.** [`backup/backup_in_a_fresh_cut_lacks_a_payment`](../../tests/regression/cases/backup/backup_in_a_fresh_cut_lacks_a_payment.py).
