# F1212: missing read is another snapshot

**Found by** an independent, model-run test of the SDK, ballots and the clients.

**How it showed.** `Snapshot::named` of a contract that the deployment never named reads some other snapshot, and succeeds.

A contract sums two branches' registers, and is deployed with one `--reads` by mistake. Its call first opens a
snapshot that it kept of the first. Opened snapshots are numbered straight after the named ones, so `named(1)`
is that snapshot, and the first branch counts twice. With --control the call opens no snapshot, and fails.

**Cause,** from reading the code. Opened stores are numbered straight after the named ones.

**Fix.** None has been tried yet.

**Test.** [`authors/missing_read_is_another_snapshot`](../../known-bugs/cases/authors/missing_read_is_another_snapshot.py), which is expected to fail.
