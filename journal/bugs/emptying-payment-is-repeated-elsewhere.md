# F2031: an emptying payment is repeated elsewhere

**Found by** a reading of the code, while F1905 was being fixed.

**How it showed.** A payment without `--id` empties its account, and cannot print its outcome. Once the account is refilled, a rerun on another machine pays again.

**Cause.** Such a payment may be unable to afford a mark, so it takes a drawn name, which no other machine can look up.

**Fix.** None has been tried yet. Keeping it in its series brings F1905 back, and asking for `--id` breaks each script that empties an account.

**Test.** [`series/emptying_payment_is_repeated_elsewhere`](../../known-bugs/cases/series/emptying_payment_is_repeated_elsewhere.py), which is expected to fail.
