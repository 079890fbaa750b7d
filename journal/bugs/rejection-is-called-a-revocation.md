# F1433: a rejection is called a revocation

**Found by** an independent, model-run test of the console.

**How it showed.** "Sign and reject" ended in "Your revocation is final". Revoking the only approval also deletes a clerk's proposal without a warning.

**Cause.** Both send the same call, and the page records them alike.

**Fix.** A rejection is noted as one.

**Test.** `web/test/proposals.test.ts`.
