# F233: a refused withdrawal paid twice

**Found by** an independent, model-run test of the treasury and its clients.

**How it showed.** A follower stored a withdrawal and crashed, a block spent the officer's coins, and nginx's second try got `cannot_pay`.
The command was run again, and 200 coins were paid for 100.

**Cause.** That of [F186](cannot-pay-after-a-block-is-paid.md). Only `transfer` kept its note after such a refusal.

**Fix.** That of F186: the outcome is unknown, so the note stays, and the rerun refuses.

**Test.** `tests/regression/cases/api/refused_withdrawal_pays_twice.py`.
