# F1510: a `+5` that is saved as `5` takes shares away

**Found by** the project's own records, which admitted it.

**How it showed.** `import --changes` left a member with 5 of their 100 shares, and asked nothing.

**Cause.** The fix of F473 refuses the sign, which a spreadsheet drops. Only totals can tell, and they are optional.

**Fix.** `import --changes` asks before a row leaves a member with fewer shares, unless `--total-shares` bears that out.

**Cost.** A script that lowers shares needs `--total-shares` or `--yes`.

**What is left.** A `+5` for a member with 3 shares gives them 5 and not 8. Only the total shows that. Asking for every change would stop every daily script.

**Test.** `tests/regression/run F1510`.
