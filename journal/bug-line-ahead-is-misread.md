# F264: the payments ahead are misread

**Found by** an independent, model-run test of the clients and the treasury.

**How it shows.** The check of the payments that wait ahead reads only 32 calls of each officer, and ignores a waiting `revoke`. So it can pass a payment that will fail, or refuse a sound one.

**Cause, as far as known.** `crates/treasury/src/ahead.rs` reads one page of open calls, and no revocations.

**Test.** `known-bugs/run F264`.

It is open, as there has been no time to try a fix.
