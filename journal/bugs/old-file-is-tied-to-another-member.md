# F1893: old file is tied to another member

**Found by** a search for more faults of the kind of [F1890](old-file-misses-a-renumbered-request.md).

**How it showed.** After a restore, Ada's request had the number and the amount under which 0.4.0 had paid Ben. The bank's statement showed
both, so the treasurer named it as paid. Hers was closed unpaid, and his waited to be paid again.

**Cause.** Nothing compared the record's payee with the request's member.

**Fix.** `--paid` counts only if the bank details give the request the name and the IBAN that were paid.

**Cost.** If a member's details have changed, the treasurer adds a row with the reference and the earlier ones. If details change after a
renumbered request was put back, it stays its payment's only if neither can be another's. Otherwise the payment is listed as lost until such a row is added.

**Test.** [`treasury/old_file_is_tied_to_another_member`](../../tests/regression/cases/treasury/old_file_is_tied_to_another_member.py).
