# F1032: a slow link never catches up

**Found by** an independent, model-run test of backups.

**How it showed.** At 0.5 Mbit/s the node sent one large parcel again for ever.

**Cause.** A put's deadline assumed 1 Mbit/s.

**Fix.** The time that is allowed for its bytes doubles after each time-out, down to 4 KiB a second. The library does not show a put's progress, and the system's buffers would hide it.

**Test.** `tests/regression/run backup/slow_bucket_never_catches_up`, which shows the bug on 0.4.0.

That was not enough: the case failed once on a loaded machine. Tries of 24 s and 38 s could both be wasted before one that needs 35 s. So parcels now begin at 256 KiB, double while each is sent within 2 s, and begin again after one that takes 8 s.

**Cost, and what is left.** A fast link needs five more parcels to reach the full size. A large block, a joined parcel or a state's part can still waste tries. A link below 4 KiB a second never carries a large one.
