# F2201: dropped zero doubles a member

**Found by** an independent, model-run test of the fixes of sheets and payments.

**How it showed.** `import --changes` takes `1.1` for another member than `1.10`. A housing cooperative's ids are a house and a flat, such as 1.10. A spreadsheet reads those as numbers, and saves that one as 1.1. The row then admits a second member, and the first keeps her old shares.

**Cause.** No comparison of ids dropped the last zeros of a decimal, as a spreadsheet does.

**Fix.** A joiner's id is also compared with each known id as a spreadsheet would save that. `1.10` can still join beside `1.1`, since nothing adds zeros.

**Test.** [`treasury/dropped_zero_doubles_a_member`](../../tests/regression/cases/treasury/dropped_zero_doubles_a_member.py).
