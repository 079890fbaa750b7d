# F1911: dead archive stalls commands

**Found by** an independent, model-run test of the fixes of sheets and the API.

**How it showed.** The treasurer names two nodes in `--api`, and the second is down. Each time the sound first node answers
410, the client now tries the dead one for 30 s, though the command can do without that history. So running an
old `dividend` again takes a minute, where it took a moment. With --control only the first node is named.

**Cause.** client/src/transport.rs `fetch_elsewhere` runs the whole `retry` against each other node, even one that refuses connections, and does so anew for each read.

**Fix.** The fix of F1061 had caused this. The use of a nonce is again read only at the node in use. Other reads of forgotten history still wait for a spare node that is down.

**Test.** [`treasury/dead_archive_stalls_commands`](../../tests/regression/cases/treasury/dead_archive_stalls_commands.py).
