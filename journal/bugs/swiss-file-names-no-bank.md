# F1098: a Swiss payer's file names no bank

**Found by** an independent, model-run test of the outside systems that the product meets.

**How it showed.** Without `--bic` it said `NOTPROVIDED`, which the Swiss schema lacks.

**Cause.** That is SEPA's convention alone.

**Fix.** The bank is named by its clearing number, which is part of the IBAN. This is checked against ISO's schemas, and not the Swiss one.

**Test.** `tests/regression/run F1098`, and `a_file_keeps_its_schemes_rules_or_is_refused`.

**Cost.** None.
