# F2332: joiner with a taken id gets the account

**Found by** an independent, model-run test of a treasurer's year.

**How it showed.** A joiner whose row says `new` is merged with the member who has that id, and is given her money. The registrar enters Zoe with 25 shares and writes `new`, which by the manual "says that [the id] is a new person". By a slip, or because Ada is leaving, Zoe gets Ada's id 1001. With an address of her own that row would be refused without --same-people. With `new` it is taken unasked as a change of Ada's shares. The next step of the manual invites the joiner, whose link then opens Ada's account, with Ada's dividend in it.

**Cause.** A member who has an account keeps it when their row says `new`, so that a sheet can be run again. The row then looked like a change of shares.

**Fix.** `import --changes` refuses `new` for such a member if the shares differ, as a rerun's do not. A joiner with the very same shares cannot be told from a rerun, and changes nothing. A whole sheet may keep `new` for good, so it is not checked.

**Test.** [`treasury/joiner_with_a_taken_id_gets_the_account`](../../tests/regression/cases/treasury/joiner_with_a_taken_id_gets_the_account.py).
