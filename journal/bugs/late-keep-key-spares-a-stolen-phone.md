# F3251: A late `keep-key` undoes a later `drop-key`

**Found by** a model-run test of 0.6.0.

**How it showed.** A node that was cut off held her `keep-key`. It landed after her second `drop-key`, and the stolen phone stayed for good.

**Cause.** A change of keys had no basis and no expiry.

**Fix.** Under rules 7 a drop and an objection raise their key's turn, and always count. An add, a keep, a withdrawal and the end of a dispute name that turn, and expire within an hour. Only those two raise it, so that two adds do not overtake each other. Rules 6 stay as they are, and no command can see a transaction that another node holds.

**Test.** `members/late_keep_key_spares_a_stolen_phone`, and `crates/ledger/tests/ledger/members/late.rs`.
