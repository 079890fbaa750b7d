# F1007: a newcomer with a leaver's id is paid the leaver's dividend

**Found by** the project's own records, from which an independent, model-run test made a script.

**How it showed.** Dan got 900 of 1,000 coins that were Ann's, after one import gave him her id.

**Cause.** `--same-people` was demanded only if money was pending when the import was proposed. A dividend can be proposed later.

**Fix.** Every new address is in doubt until the importer vouches for it. See [who a row is](../who-a-row-is.md).

**Test.** `tests/regression/run F1007`, and `each_row_is_taken_for_its_real_person_or_the_sheet_is_refused`.

**Cost.** Every script that changes an address by `import` needs `--same-people`.
