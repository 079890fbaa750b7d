# F2733: a statement by an earlier id lacks the last address

**How it showed.** A member got another id and a new key, and left. Her statement by the first id had no address and no balance.

**Cause.** The command searched the former addresses by that id, and by where she had been paid.

**Fix.** It asks the register, which goes by her number.

**Test.** [`treasury/earlier_id_lacks_the_last_address`](../../tests/regression/cases/treasury/earlier_id_lacks_the_last_address.py).
