# F2202: empty days total joins the register

**Found by** an independent, model-run test of the fixes of sheets and payments.

**How it showed.** On a day without changes, `import --changes` admits the row of totals as a member. The day's export always ends in a row `Ergebnis`. A row that stands alone is never doubted, so when there is no other, it joins with 0 shares. It gets every grant, and counts towards a quorum of members.

**Cause.** crates/treasury/src/batch.rs plan_changes: `wished.len() == 1` clears all doubts, also for a total of no rows (and for a lone id that a spreadsheet made a date, such as 02-Jan for 1/2).

**Fix.** A lone row is spared the doubt only if it has shares, and its id could not be a date. At first any digits with signs counted as one, which refused `M-17`. Doubting every lone row was simpler, but would refuse `ann,5`, which has one reading. A lone joiner with 0 shares and an id unlike the members' now needs `new`.

**Test.** [`treasury/empty_days_total_joins_the_register`](../../tests/regression/cases/treasury/empty_days_total_joins_the_register.py).
