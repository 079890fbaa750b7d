# F2319: a clerk redirects an approved return

**Found by** an independent, model-run test of refunds in doubt.

**How it showed.** An officer assigned a request to Ada and approved its return. A clerk who had once had her key in his row assigned it to himself. The proposal still read "for ada", and the second approval paid him.

**Cause.** Staff could replace an assignment, the order of returns binds only numbers, and no view showed an assignment.

**Fix.** Only an officer assigns. Another address ends every pending proposal that credits the request, and the view `returns` names whom it would credit. See [refunds in doubt](../refunds-in-doubt.md).

**Test.** [`treasury/clerk_redirects_an_approved_return`](../../tests/regression/cases/treasury/clerk_redirects_an_approved_return.py).
