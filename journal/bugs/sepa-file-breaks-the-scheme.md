# F1097: a run is sealed on a file that breaks SEPA's rules

**Found by** an independent, model-run test of the outside systems that the product meets.

**How it showed.** A Turkish account stood in a SEPA batch, and a British one went without the payer's address.

**Cause.** The currency alone decided, and nothing checked the scheme's rules.

**Fix.** Payments outside SEPA are a batch of their own. A missing address, a billion euros, a QR-IBAN, a blank payer and a date over a year ahead are refused before the seal. Names keep their letters, since many banks take more than the scheme's least set. The lists of countries were written from memory, and no bank has read a file.

**Test.** `tests/regression/run F1097`, and `a_file_keeps_its_schemes_rules_or_is_refused`.

**Cost.** Payments beyond the EEA need four more options.
