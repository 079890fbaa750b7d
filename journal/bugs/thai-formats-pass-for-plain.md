# F1100: Thai formats pass for plain numbers

**Found by** an independent, model-run test of the outside systems that the product meets.

**How it showed.** 25% was withheld as 0.25 coins.

**Cause.** The workbook's library calls each built-in format that it lacks "General".

**Fix.** The Thai numbers and percentages are known by their ids. The other Asian ones count as dates.

**Test.** `tests/regression/run F1100`.

**Cost.** None.
