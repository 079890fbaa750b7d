# F1510: a `+5` that is saved as `5` takes shares away

**Found by** the project's own records, which admitted it.

**How it showed.** `import --changes` left a member with 5 of their 100 shares, and asked nothing.

**Cause.** The fix of F473 refuses the sign, which a spreadsheet drops. Only totals can tell, and they are optional.

**Fix.** None yet.

**Test.** `known-bugs/run F1510`, which is expected to fail.
