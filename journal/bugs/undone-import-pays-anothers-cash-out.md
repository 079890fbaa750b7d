# F1156: after an undone import the bank pays one member's coins to another

**Found by** an independent, model-run test of the treasury.

**How it showed.** Ada asked while a mistaken import had given her address to Ben, and Ben's IBAN was paid.

**Cause.** Nobody asked whose the request's address is now.

**Fix.** A request whose address has since been another member's needs a row by its reference. A cancel or a return still credits the member whom the fund recorded, which only the fund can change.

**Test.** `tests/regression/run F1156`.

**Cost.** One view for each 500 requests.
