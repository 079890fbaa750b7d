# F2661: a row of totals with the year as its label joins the register

**Found by** a model-run review of 0.5.0.

**How it showed.** `import --changes` admitted the last row `2027,25` among members with numbers of four digits.

**Cause.** A row counted as a joiner's if its id had the form of the members' ids.

**Fix.** [The register's totals afterwards](../files-come-with-counts.md) are always stated.

**Test.** [`treasury/year_joins_the_register`](../../tests/regression/cases/treasury/year_joins_the_register.py).
