# F1890: old file misses a renumbered request

**Found by** an independent, model-run test of the fixes of bank runs and record dates.

**How it showed.** Ada's and Ben's requests waited in line at a backup. Ada cancelled her call, and release 0.4.0 paid Ben's as number 1.
After a restore both calls ran, and Ben's was number 2. The next export asked nothing, and paid him again.

**Cause.** A payment that is known only from a file of 0.4.0 was compared with the request of its own number alone.

**Fix.** It is compared with those up to 32 numbers away, as other payments are. The amount does not show whose a request is, so the
bank details must also give it the name and the IBAN that were paid. If none has those, the command asks about each
that waits with that amount, but ties none to the payment. See also [F1893](old-file-is-tied-to-another-member.md).

**Cost.** Under rules 4 the treasurer may be asked about new requests that only have a lost one's amount.

**Limits.** Two members with one account and one holder's name are told apart only by their order. With a record but no file, a
renumbered request is still missed. Widening that match was tried, but with no amount and no time it asked about the member's later requests too.

**Test.** [`treasury/old_file_misses_a_renumbered_request`](../../tests/regression/cases/treasury/old_file_misses_a_renumbered_request.py).
