# F1918: status does not ask the archive

**Found by** an independent, model-run test of the fixes of sheets and the API.

**How it showed.** A till names an ordinary node and an archive in `--api`. The manual says that if a node lacks the history
that a read needs, the others are asked. But `status` of an old payment says "ask an archive", and the rerun
of that payment says that "a node with an older history knows". With --control the archive is named first.

**Cause.** a forgotten id gets 404 and not 410, which client/src/error.rs `remedy` calls `None`. Why the rerun of `transfer --id` (cli/src/send/named.rs) fails too was not traced.

**Fix.** None has been tried yet.

**Test.** [`rows/status_does_not_ask_the_archive`](../../known-bugs/cases/rows/status_does_not_ask_the_archive.py), which is expected to fail.
