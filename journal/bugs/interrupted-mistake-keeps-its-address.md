# F2324: undoing an interrupted import keeps a mistaken address

**Found by** an independent, model-run test of refunds in doubt, and by one of sheets.

**How it showed.** A faulty import stopped half way. The right sheet had no addresses, `--restore` took it, and the next dividend went to strangers.

**Cause.** The check for rows that keep a mistaken address was skipped while any import was unfinished.

**Fix.** It is skipped only for the import that is being resumed.

**Test.** [`treasury/interrupted_mistake_keeps_its_address`](../../tests/regression/cases/treasury/interrupted_mistake_keeps_its_address.py) and [`treasury/unfinished_import_keeps_its_addresses`](../../tests/regression/cases/treasury/unfinished_import_keeps_its_addresses.py).
