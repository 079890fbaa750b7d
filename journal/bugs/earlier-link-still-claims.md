# F1541: inviting again leaves the earlier link working

**Found by** the project's own records, which admitted it.

**How it showed.** A link had gone astray and the board sent another. The first then claimed the account, and spent its dividend.

**Cause.** A link works until it expires or is voided, and `invite` voids none.

**Fix.** None yet.

**Test.** `known-bugs/run F1541`, which is expected to fail.
