# F3043: American accounts without their first zeros were paid

**How it showed.** A spreadsheet saved `000123456` as `123456`. That is a valid account number, and may be someone else's.

**Where it was found.** By following the manual of [payouts by bank](../bank-payouts.md), with the slips that a treasurer makes. No release had it.

**The fix.** A spreadsheet drops the zeros of a whole column. So a file in which no account begins with 0 is refused, unless the treasurer states `--no-first-zeros`. A single cell that was typed as a number among cells of text is still not seen.

**Tests.** `crates/cli/tests/nodes/treasury/american_banks.rs`.
