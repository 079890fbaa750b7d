# F3255: A rerun of `replace-key` takes away a key that the member has added since

**Found by** a model-run test of 0.6.0.

**How it showed.** The rerun began a new replacement, and after the delay her new phone could never pay again. It was admitted as F1823.

**Cause.** The command knew a rerun only if the key was the account's only one.

**Fix.** It refuses a key that the account has beside others, unless there is a dispute to decide or a replacement to correct.

**Test.** `members/rerun_of_replace_key_removes_a_newer_key`.
