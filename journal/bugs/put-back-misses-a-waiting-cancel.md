# F1604: put back misses a waiting cancel

**Found by** an independent, model-run test of lost bank runs.

**How it showed.** May's run pays Ada and Ben, and a restore loses it. During a payout Ada cancels, which waits in line. The
clerk then puts the run back, which waits too. Her cancel runs first, but the command reports what it read
before: it lists her request as put back, and no lost request. She has the money and the coins, and nobody is
told. With --control her cancel ends before the clerk begins.

**Cause.** The command reported what it had read before it sent the closing.

**Fix.** It reads the run again once that is final, and lists a paid request that was cancelled as lost.

**Test.** [`treasury/put_back_misses_a_waiting_cancel`](../../tests/regression/cases/treasury/put_back_misses_a_waiting_cancel.py).

**Cost.** One more reading of the run. The member still has both the money and the coins, since the chain cannot see the bank, but the treasurer is told.
