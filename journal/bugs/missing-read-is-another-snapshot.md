# F1212: missing read is another snapshot

**Found by** an independent, model-run test of the SDK, ballots and the clients.

**How it showed.** `Snapshot::named` of a contract that the deployment never named reads some other snapshot, and succeeds.

A contract sums two branches' registers, and is deployed with one `--reads` by mistake. Its call first opens a
snapshot that it kept of the first. Opened snapshots are numbered straight after the named ones, so `named(1)`
is that snapshot, and the first branch counts twice. With --control the call opens no snapshot, and fails.

**Cause.** Opened stores were numbered straight after the named ones.

**Fix.** For a call that pins rules 5 they are numbered from 257, which is past any that the SDK can name. So deployed modules are mended too.

**Test.** The cases of `BadHandle` in the ledger's `tests/ledger/host.rs`, and `tests/regression/run F1212`.

**Cost.** A hand-written module that guesses an opened store's number, instead of using the one returned, now fails.
