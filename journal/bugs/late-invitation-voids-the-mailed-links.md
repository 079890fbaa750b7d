# F1860: late invitation voids the mailed links

**Found by** an independent, model-run test of the fixes of keys and approvals.

**How it showed.** A follower held back an `invite`. The treasurer ran it again and mailed the links. Then the first arrived, and voided them all.

**Cause.** The fix by which inviting again voids earlier links dated each invitation by its arrival.

**Fix.** An invitation fails on its first arrival if an approved one that was signed later covers an end of one of its ranges.

**Left.** A later invitation that lies wholly inside a range is not seen, so its links are still voided. Seeing it needs each node of the tree of invitations to note the latest date beneath it.

**Test.** `tests/regression/cases/treasury/late_invitation_voids_the_mailed_links.py`.
