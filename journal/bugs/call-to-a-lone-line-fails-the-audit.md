# F1881: a call to an empty address fails the audit

**Found by** an independent, model-run test of the fixes of waiting calls.

**How it showed.** A call to the address that equals the id of a call which had met nine upgrades made `audit` report a false violation of P3.

**Cause.** The audit took that call's own line for the line of a contract.

**Fix.** The audit expects no order of a call whose address is a waiting call's id, since no contract can be there.

**Test.** The case `contracts/call_to_a_lone_line_fails_the_audit`.
