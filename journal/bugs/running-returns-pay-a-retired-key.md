# F3256: `rekey` says that a refund will follow its member, while the running returns pay her lost key

**Found by** a model-run test of 0.6.0.

**How it showed.** Returns of 400 cash-outs ran. The rekey was not refused, and her 500 coins went to the retired address.

**Cause.** The commands did not count returns as a payout.

**Fix.** They do, for the members who have a cash-out among them. Returns also give way to a running change, as other payouts do.

**Test.** `members/running_returns_pay_a_retired_key`, on rules 6 and 7, and `crates/treasury/tests/model/overlaps.rs`.
