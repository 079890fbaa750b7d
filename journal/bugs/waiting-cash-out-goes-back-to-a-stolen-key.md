# F3258: A waiting cash-out fails after a rekey, and its coins go to the stolen key

**Found by** a model-run test of 0.6.0.

**How it showed.** Her request waited behind a list. The board gave her a new key, the request failed as a stranger's, and the thief took the coins.

**Cause.** The fund looked for the caller in the register of the moment at which the call ran.

**Fix.** Under rules 7 a request from a key that was retired while it waited is its member's. On rules 6 `rekey` refuses while one waits.

**Test.** `members/waiting_cash_out_goes_back_to_a_stolen_key`, on rules 6 and 7, and `crates/treasury/tests/model/overlaps.rs`.
