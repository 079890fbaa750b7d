# F2603: invitations that are made at once fail

**Found by** the console's tests, which invite several members at once.

**How it showed.** Of one officer's `invite` commands for different members, all but the first failed as `overtaken`.

**Cause.** Under rules 6 all of a guardian's invitations are [one subject](../turns-and-versions.md), since batches can overlap.

**Still open.** For a while the command signed again if new invitations had come first, and none of them covered its members. A review showed that this guessed why it had been overtaken:
if the officer's own `void` landed beside an unrelated invitation, it signed again and printed live links. So that was taken out, and the command fails with a clear error.
A real fix would make each invited account a subject, as for replacements of keys.

**Test.** [`treasury/invitations_at_once_fail`](../../tests/regression/cases/treasury/invitations_at_once_fail.py).
