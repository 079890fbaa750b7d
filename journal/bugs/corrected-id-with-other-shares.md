# F2020: a corrected id with other shares makes a new member

**Found by** a reading of the code, while sheets of changes were being fixed.

**How it showed.** A sheet of changes removes a mistyped id, and adds the right one with other shares and no address. The member gets a new account, and their money stays in the old one.

**Cause.** `People::joiner` suspected a correction in a sheet of changes only if the shares were equal.

**Fix.** Both kinds of sheet now have one rule: beside any removal, a bare new id needs `new` or `--new-people`. Guessing from how alike the ids look was the other choice, but any bound lets some correction through.
The cost is that the daily example in the manual of 0.4.0, with one leaver and one joiner, is refused until it has one of those.

**Test.** `a_joiner_who_may_be_a_corrected_id_gets_an_account_only_if_that_is_denied` in `crates/cli/tests/nodes/treasury/daily.rs`.
