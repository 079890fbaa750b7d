# F3041: a bank's file was written again with a payment that had been credited

**How it showed.** A treasurer saw a wrong account in a file, credited that row, and sent the file. `bank files` also wrote such a file again, with only a warning. And once one row was credited, no report or rejected file that held it could be credited at all.

**Where it was found.** By following the manual of [payouts by bank](../bank-payouts.md), with the slips that a treasurer makes. No release had it.

**The fix.** `bank files` leaves out such a file. References without the statement's totals are refused, with the step for a file that was not sent. Rows that were credited before are left out of a report. For a whole file that needs its totals, since a single return suggests that the bank has paid the rest.

**Tests.** `a_file_with_a_credited_payment_…` and `a_report_that_repeats_…` in `crates/cli/tests/nodes/treasury/bank_payouts.rs`.
