# F1452: the card of a proposed change misleads

**Found by** an independent, model-run test of the console.

**How it showed.** Its command failed as shown, for lack of `--key`. It also counts no node as ready while only approvals are missing.

**Cause.** The card does not say that a producer's key must sign.

**Fix.** The command names a key. The card counts ready nodes only once the approvals are in, and warns below four producers.

**Test.** `web/test/lag.test.ts`.
