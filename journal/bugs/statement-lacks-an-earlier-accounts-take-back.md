# F2667: a statement lacks an earlier account's take-back

**Found by** a model-run review of 0.5.0.

**How it showed.** A member was moved and then got another id. Their statement no longer showed what had been taken back.

**Cause.** Earlier accounts were found by the member's id.

**Fix.** They are found by the member's number, as `void` finds them.

**Test.** [`treasury/statement_lacks_an_earlier_accounts_take_back`](../../tests/regression/cases/treasury/statement_lacks_an_earlier_accounts_take_back.py).
