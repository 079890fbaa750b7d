# F1635: survivor passes on no certificate

**Found by** an independent, model-run test of the fixes of restores beside followers.

**How it showed.** Restored producers drop the final blocks of a follower that is linked to a surviving producer throughout.

Producer 3 is the only one that the firewall opens to an outside archive, besides a public follower. It loses
power a few seconds before the other three and the public follower lose their disks, so the archive alone has
the last blocks. Producer 3 comes back on its disk, and the others are restored by the manual. It names them
to the archive, which cannot dial them. A follower in its place would pass the archive's certificates on, but
a producer that does not seek the chain is shown none.

With --control the public follower is started too, on its empty disk, and passes them on.

**Cause.** Only followers pass certificates on to producers that seek the chain.

**Fix.** Every node passes them on, whatever its role. See [offers](../offers.md).

**Test.** [`recovery/survivor_passes_on_no_certificate`](../../tests/regression/cases/recovery/survivor_passes_on_no_certificate.py).
