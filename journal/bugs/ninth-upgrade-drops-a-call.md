# F1549: a waiting call is dropped at the ninth upgrade that it meets

**Found by** the project's own records, which admitted it.

**How it showed.** It called nine contracts whose locks lifted in turn, and then failed with `cannot_call` and paid for a first run.

**Cause.** `MAX_TIMES_BLOCKED` bounds how often a call is undone and begun again.

**Fix.** None yet.

**Test.** `known-bugs/run F1549`, which is expected to fail.
