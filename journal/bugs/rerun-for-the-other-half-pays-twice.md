# F2196: rerun for the other half pays twice

**Found by** an independent, model-run test of the fixes of sheets and payments.

**How it showed.** A rerun without --id pays twice if it would empty the account, and its read of a nonce fails. A member gets 20 coins, and a job pays 10 of them. Its second try has a new container, and a gateway answers its first two reads of a nonce with 502. The command goes on without having seen the series, since its nonce will protect it. But it then sees that just 10 coins are left, and draws a new name.

**Cause.** When its reads of the series failed, a command trusted the series' nonce. It then left the series, because the payment would empty the account.

**Fix.** A payment leaves its series only if the chain has shown that series to its end.

**Test.** [`treasury/rerun_for_the_other_half_pays_twice`](../../tests/regression/cases/treasury/rerun_for_the_other_half_pays_twice.py).
