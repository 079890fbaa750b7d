# F2309: a cancelled upgrade returns as a copy

**Found by** an independent, model-run test of deadlines and late copies.

**How it showed.** An owner sent an upgrade through a follower that went down, and again through another node. She cancelled the second while it waited, and the first landed when the follower returned.

**Cause.** A cancel ended earlier copies only if the upgrade had begun.

**Fix.** The cancel of a waiting upgrade ends its sender's upgrades and approvals for that contract that were signed before it and have yet to arrive.

**Cost.** A replacement that is signed before the cancel is confirmed, and arrives after it, fails as `overtaken` and must be sent again. That was already so for an upgrade that had begun.

**Test.** [`contracts/cancelled_upgrade_returns_as_a_copy`](../../tests/regression/cases/contracts/cancelled_upgrade_returns_as_a_copy.py).
