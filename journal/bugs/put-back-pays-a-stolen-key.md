# F3240: a put-back paid a member's stolen key

**Found by** a model-run test of 0.6.0.

**How it showed.** A restore lost a `rekey` and the payout after it. The treasurer forgot the `rekey`, and `bank put-back` paid the old key, though its record had the new one.

**Cause.** Where the register did not know a record's address, the command fell back on the id in silence.

**Fix.** It refuses an address that the register has never had, and names the member. An account that was given out since the last loss needs no such proof.

**Test.** [`losses/put_back_pays_a_stolen_key`](../../tests/regression/cases/losses/put_back_pays_a_stolen_key.py).
