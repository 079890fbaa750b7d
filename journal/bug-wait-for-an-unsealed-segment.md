# F24: wait for an unsealed segment

The project's own records admitted it.

**How it shows.** Producers have waited for ever for a block in a peer's unsealed segment. The two known seeds pass, but no test aims at the cause.

**Cause, as far as known.** See [sweeps.md](sweeps.md). Commit 0118faf fixed two seeds. An independent, model-run test did not reproduce it on real nodes.

**Test.** It has none yet.

It is open, as there has been no time to try a fix.
