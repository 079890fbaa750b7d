# F2116: officers account cannot approve in the console

**Found by** an independent, model-run test of the clients, the console and a treasury's commands.

**How it showed.** An officer whose seat was their member's account was told that their key was no officer's.

**Cause.** The board's pages compared only the key's own address with the officers.

**Fix.** `useOfficer` also looks among the keys of the seats that are accounts, and at the member who has signed in. Approving, revoking and finishing an import or a recovery all use it.

**Test.** [`console/officers_account_cannot_approve_in_the_console`](../../tests/regression/cases/console/officers_account_cannot_approve_in_the_console.py).
