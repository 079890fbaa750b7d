# F260: a correction undoes a revocation

**Found by** an independent, model-run test of the clients and the treasury.

**How it shows.** An officer who approves an id on new terms, through another node, while their own `revoke --wait none` is on its way can void that revocation, and the old terms can be paid. Wait for a revocation to end.

**Cause, as far as known.** A revocation and every approval of that id, on any terms, take the same first unused nonce (`crates/treasury/src/attempt.rs`), and only a command that waits tries again. The fix of F94 brought this in: 0.2.0 does not have it. That fix stays, since without it one officer could take a treasury over.

**Test.** `known-bugs/run F260`.

It is open, as there has been no time to try a fix.
