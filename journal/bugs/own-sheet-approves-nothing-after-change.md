# F1258: an officer's own sheet approves nothing after a change of parameters

**Found by** an independent, model-run test of the fixes of imports, lists and bank runs.

**How it showed.** Two officers imported one sheet, and made two proposals.

**Cause.** The second sheet was cut by today's parameters.

**Fix.** A plan takes the cut of a pending import, if that gives the same action.

**Test.** `tests/regression/run F1258`.

**Cost.** An import reads the chunks of each other pending import, and hashes its own changes up to three more times for each.
