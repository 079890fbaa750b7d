# F3246: A dividend pays keys whose replacement had begun before it

**Found by** a model-run test of 0.6.0.

**How it showed.** A dividend began while a rekey of 1,000 ran, and paid the lost keys. Neither command said a word.

**Cause.** No payout looked at the register's running call. The check afterwards dated the rekey by its start.

**Fix.** Under rules 7 the payout gives way to that call. The commands wait on any rules, and the check afterwards goes by the block of the landing, and finds payouts that have ended too. See [the decision](../when-a-change-takes-effect.md).

**Test.** `members/dividend_passes_a_long_rekey`, on rules 6 and 7, `members/waiting_dividend_passes_a_long_rekey`, and `crates/treasury/tests/model/overlaps.rs`.
