# F2603: invitations that are made at once fail

**Found by** the console's tests, which invite several members at once.

**How it showed.** Of one officer's `invite` commands for different members, all but the first failed as `overtaken`.

**Cause.** Under rules 6 all of a guardian's invitations are [one subject](../turns-and-versions.md), since batches can overlap.

**Fix.** The command signs again if new invitations have come first, and none of them covers its members.

**Test.** [`treasury/invitations_at_once_fail`](../../tests/regression/cases/treasury/invitations_at_once_fail.py).
