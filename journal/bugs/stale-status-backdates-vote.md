# F161: a stale status backdated a vote

**Found by** an independent, model-run test of the clients, commands and sheets.

**How it showed.** Behind a balancer a vote was dated by a node that was behind, and an earlier vote replaced it.

**Cause.** Both clients took the chain's time from `/v1/status`, which a node serves whatever its age.

**Fix.** A status that is marked stale bounds nothing.

**Test.** `crates/treasury/tests/vote_dates.json` holds both clients to the rule.

**Cost, and what is left.** A wrong clock is then believed, as in release 0.2.0.

**Since then.** The fix of F231 no longer believes that clock. After the fix of F15 the script's follower served nothing, so the script now starts it with `--trust-disk`.
