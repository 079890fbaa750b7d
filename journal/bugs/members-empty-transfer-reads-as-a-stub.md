# F2393: members empty transfer reads as a stub

**Found by** an independent, model-run test of sheets and reruns.

**How it showed.** A member tried their key with a transfer of 0 to themselves. A rerun with the name that it printed said that another id had been used, and did not report the payment.

**Cause.** The fix of F2031 marked every payment that a sponsor may pay for. With a mark, this one has just the form of a name's stub.

**Fix.** `sign_marked` leaves that one action unmarked, as `sign_with_mark` does. It moves nothing, so a rerun needs no protection.

**Test.** [`treasury/members_empty_transfer_reads_as_a_stub`](../../tests/regression/cases/treasury/members_empty_transfer_reads_as_a_stub.py).
