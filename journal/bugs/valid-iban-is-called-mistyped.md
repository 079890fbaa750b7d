# F1103: a valid IBAN is called mistyped

**Found by** an independent, model-run test of the outside systems that the product meets.

**How it showed.** A Pakistani account stopped a run, and VES was no currency.

**Cause.** Two libraries' tables are out of date.

**Fix.** IBANs of PK and HN pass by their checksum and length, and VES is accepted.

**Test.** `tests/regression/run F1103`, and `only_payments_within_sepa_are_marked_so`.

**Cost.** None.
