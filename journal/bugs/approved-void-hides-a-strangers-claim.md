# F3244: `approve` calls a void done although a stranger has the account

**Found by** a model-run test of 0.6.0.

**How it showed.** A stranger claimed between the proposal and the last approval. Nothing told the board, which then paid the account.

**Cause.** Only the command `void` looked for claims.

**Fix.** Every approval of a void, its dry run and `proposals` name the accounts that are claimed. For a batch they give the count.

**Test.** `members/approved_void_hides_a_strangers_claim`.
