# F425: `revoke` calls a confirmed payment paid

**Found by** an independent, model-run test of the changes to the commands, as a lead.

**How it showed.** While nothing became final, `revoke` said that it was too late, because the withdrawal had been paid. A fork could still have undone that.

**Cause.** The command reads the confirmed state, and did not wait for what it had read.

**Fix.** It waits for that to be final, as other commands do, unless `--wait` asks for less.

**Test.** `tests/regression/run F425`.
