# F1701: a restored founder ignores its marks

**Found by** the project's own records, which admitted it.

**How it showed.** A founder was restored from a backup of when it was alone, and given `--trust-disk` before the later producers ran. It went on alone, and replaced their final blocks.

**Cause.** By its disk it was a majority. Its marks showed a later epoch, but counted only as one more sign of an old disk.

**Fix.** A lone producer waits while its marks show a later epoch than it knows, unless it has `--ignore-followers`.

**Cost.** A mark does not say what the change was. So a lone producer that is restored from before any change needs that option.

**Left.** On a new machine nothing tells such a founder from one whose chain never grew. Several founders that are restored together are not held up, though their chain may have grown too.

**Test.** [`recovery/restored_founder_ignores_its_marks`](../../tests/regression/cases/recovery/restored_founder_ignores_its_marks.py).
