# F1899: leavers key file opens no account

**Found by** an independent, model-run test of the fixes of the console.

**How it showed.** A member who had left since a ballot opened gave their id on its page, and was told that their key "opens no such account", though it could vote.

**Cause.** The page looked for the account in today's register, where a leaver has no row.

**Fix.** It then looks in the ballot's roll. Someone who moved to another account after the ballot was proposed, and then left, must still give that account's address.

**Test.** [`console/leavers_key_file_opens_no_account`](../../tests/regression/cases/console/leavers_key_file_opens_no_account.py).
