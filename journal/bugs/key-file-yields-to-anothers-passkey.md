# F1898: key file yields to anothers passkey

**Found by** an independent, model-run test of the fixes of the console.

**How it showed.** A member opened their key file where another had signed in with a passkey. A ballot's page offered only the other's vote.

**Cause.** The page chose the first who has a vote, and asked whose the key file is only if it had chosen the key.

**Fix.** It also asks when it has passed over a key file whose account it does not know. The passkey's vote stays on offer until then, since the file may be an officer's, which has no account.

**Test.** [`console/key_file_yields_to_anothers_passkey`](../../tests/regression/cases/console/key_file_yields_to_anothers_passkey.py).
