# F3234: two payouts of one minute had the same NACHA header

**Found by** a model-run test of 0.6.0.

**How it showed.** A dividend and a list were proposed in one minute. Their files had the same day, minute and modifier, by which a bank tells a duplicate.

**Cause.** The modifier came only from a file's place within its own payout.

**Fix.** A new record is dated in the first minute that no other record at hand uses. Sealed records give the same files as before.

**Test.** [`bank/two_payouts_share_a_nacha_header`](../../tests/regression/cases/bank/two_payouts_share_a_nacha_header.py).
