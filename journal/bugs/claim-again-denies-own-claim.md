# F1049: claim again denies own claim

**Found by** an independent, model-run test of the commands and accounts.

**How it showed.** A member who runs `claim` again is told that their account was claimed already, and the command fails.

Their first `claim` was interrupted after it had sent. The second, with the same link and key, signs another
transaction, which the block denies since the first has won. The account is theirs, but the words send them to
the board as if a stranger had it. With --control the first has reached a block before the second begins.

**Cause.** The command looks for its key only before it sends, and signs with a new nonce each time.

**Fix.** When its claim is refused or denied, the command looks for its key again, and reports the earlier claim once that is final.

**Test.** [`api/claim_again_denies_own_claim`](../../tests/regression/cases/api/claim_again_denies_own_claim.py).
