# F3263: trustees check another register than the ballots read

**Found by** a model-run test of 0.6.0.

**How it showed.** A founder had the ballots read a second register, with other code and rows. The trustees decrypted, and the record verified.

**Cause.** The commands took the register from the fund alone.

**Fix.** Contracts whose fund and ballots read different registers are no treasury, to any command. That costs each command one more request. `ballot verify` has no node and still cannot see it, but honest trustees never complete such a record.

**Test.** [`ballots/trustees_check_the_wrong_register`](../../tests/regression/cases/ballots/trustees_check_the_wrong_register.py).
