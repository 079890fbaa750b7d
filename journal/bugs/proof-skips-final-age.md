# F173: a proof skips the final state's age

**Found by** an independent, model-run test of clients' records under faults.

**How it showed.** Where a block may be final at one producer alone, `/proof?at=confirmed` gave a proved, unmarked balance that lacked a final payment. `/history` did likewise.

**Cause.** Both always read the final state, but were held to the age of the level that the query named.

**Fix.** They are held to the final state's age.

**Test.** `tests/regression/cases/api/proof_skips_final_age.py`, which needs root. No test in the workspace can make that state at will on real nodes.

**Cost, and what is left.** None. In that state a transaction's status, and a block asked for by height, still say that it is not final.

**Since then.** The fix of F75 marks or refuses those answers.
