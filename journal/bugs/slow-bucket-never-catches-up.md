# F1032: a slow link never catches up

**Found by** an independent, model-run test of backups.

**How it showed.** At 0.5 Mbit/s the node sent one large parcel again for ever.

**Cause.** A put's deadline assumed 1 Mbit/s.

**Fix.** The time that is allowed for its bytes doubles after each time-out, down to 4 KiB a second. The library does not show a put's progress, and the system's buffers would hide it.

**Test.** `known-bugs/run backups/slow_bucket_never_catches_up`, which shows the bug on 0.4.0.

**Cost, and what is left.** The first tries are wasted.
