# F1146: `--restore` cannot undo a removal

**Found by** an independent, model-run test of the treasury.

**How it showed.** The right sheet was refused for each of 49 removed members, and no command gave their addresses.

**Cause.** The check for a leaver's id ignored `--restore`.

**Fix.** With that option, a whole sheet's row with no address is the only leaver who had that very id.

**Test.** `tests/regression/run F1146`.

**Cost.** The register is read twice. A newcomer in that sheet with a leaver's id must say `new`.
