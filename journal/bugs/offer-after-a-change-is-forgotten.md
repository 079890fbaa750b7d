# F1921: offer after a change is forgotten

**Found by** an independent, model-run test of the fixes of restores and restarts.

**How it showed.** Restored producers forget the proof of a later final block if a change lies between it and their backup.
After the backup the price changes, one follower is switched off, and a payment becomes final. The producers
lose their disks. The first is restored, and an up-to-date follower proves the payment's block to it, and then
stops. The producer keeps on its disk only the proof of the earliest epoch. It is restarted with the others,
they catch up from the lagging follower, drop that proof as fulfilled, and replace the payment's block.
With --control there is no change, and they wait.

**Cause.** replica/src/overlay/offer.rs, `Offer::note` saves one certificate and prefers the earliest epoch, so only the deciding block is on disk. The later one is known in memory only. Keep one for each epoch, or the earliest and the latest.

**Fix.** A node keeps the latest offer of each epoch, and shows each peer the latest that it can check. Every handover's certificate counts as one. A restored producer's wait for followers begins again with each epoch that it learns, since it can then be shown more. See [offers](../offers.md).

**Cost.** A restore that catches up across a change waits 4 to 16 s more.

**Test.** [`recovery/offer_after_a_change_is_forgotten`](../../tests/regression/cases/recovery/offer_after_a_change_is_forgotten.py).
