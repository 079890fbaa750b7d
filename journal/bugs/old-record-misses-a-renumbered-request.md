# F2027: a record of 0.4.0 misses a renumbered request

**Found by** a reading of the code, while the same was being fixed for runs whose file is kept.

**How it showed.** A restore lost a bank run of 0.4.0, and gave a request that it had paid another number. If only the run's record was at hand, the next export paid it again with no question.

**Cause.** A record without its file was compared only with the request of the same number.

**Fix.** It is compared with the 32 requests on either side, as a file is, unless a request's stamp is later than the record's file. Without that bound, an existing test was asked about each new request. The member's own requests in other runs are left out, since one of those would hide the one that waits.

**Test.** [`treasury/old_record_misses_a_renumbered_request`](../../tests/regression/cases/treasury/old_record_misses_a_renumbered_request.py).
