# F2556: marks in a rootless container's own layer are accepted

**Found by** an independent, model-run test.

**Cause.** The start knew a container's layer only by the kernel's overlay, and not by `fuse-overlayfs`.

**Fix.** It knows both. A mark that is lost all the same now makes the disk blank.

**Test.** [`recovery/marks_in_a_rootless_container`](../../tests/regression/cases/recovery/marks_in_a_rootless_container.py).
