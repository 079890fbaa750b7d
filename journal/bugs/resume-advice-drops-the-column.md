# F424: the advice to resume an import loads another column

**Found by** an independent, model-run test of the treasury.

**How it showed.** A `create` with `--shares-column` was interrupted. The command that it had printed loaded last year's shares, and said that it was done.

**Cause.** The advice named only the file, and did not quote it.

**Fix.** It repeats every option that says how to read the sheet, quoted for a shell. A missing `--restore` is refused, so it loads nothing wrong.

**Test.** `the_command_that_resumes_an_import_reads_the_sheet_as_the_first_did` in `crates/cli/src/commands/treasury/sheet.rs`, and `tests/regression/run F424`.
