# F2603: invitations that are made at once fail

**Found by** the console's tests, which invite several members at once.

**How it showed.** Of one officer's `invite` commands for different members, all but the first failed as `overtaken`.

**Cause.** Under rules 6 all of a guardian's invitations were [one subject](../turns-and-versions.md), since batches can overlap.

**What failed.** For a while the command signed again if new invitations had come first, and none of them covered its members. A review showed that this guessed why it had been overtaken:
if the officer's own `void` landed beside an unrelated invitation, it signed again and printed live links. So that was taken out.

**Fix.** An invitation or a void of up to 16 accounts names the sum of those accounts' counters, and of one for all wider orders. A wider order names a counter that every one raises.
So two overtake each other whenever they share an account, and nothing is ever signed again. Counters for a batch of 400,000 accounts would not fit a transaction's price.

**Test.** [`treasury/invitations_at_once_fail`](../../tests/regression/cases/treasury/invitations_at_once_fail.py).
