# F1918: status does not ask the archive

**Found by** an independent, model-run test of the fixes of sheets and the API.

**How it showed.** A till names an ordinary node and an archive in `--api`. The manual says that if a node lacks the history
that a read needs, the others are asked. But `status` of an old payment says "ask an archive", and the rerun
of that payment says that "a node with an older history knows". With --control the archive is named first.

**Cause.** a forgotten id gets 404 and not 410, which client/src/error.rs `remedy` calls `None`. Why the rerun of `transfer --id` (payments/src/name.rs) fails too was not traced.

**Fix.** The rerun failed because a nonce is looked up only at the node in use, where later reads must find its transaction too. So both commands now move the client to the sound node
with the longest history, once the one in use knows nothing. Asking the others at every 404 would have slowed each wait for a new transaction.

**Test.** [`treasury/status_does_not_ask_the_archive`](../../tests/regression/cases/treasury/status_does_not_ask_the_archive.py).
