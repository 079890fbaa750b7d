# F185: an old command denies a named payment

An independent, model-run test of the clients found it.

**How it shows.** An earlier release's `transfer --id` calls this release's payment of that name "another transaction", and advises a new id, which would pay twice. Upgrade every machine that uses a key.

**Cause, as far as known.** The fix of F6 marks a named payment with an expiry, which changes its id. A released command cannot be changed.

**Test.** `known-bugs/cases/connectors/old_command_denies_named_payment.py`, which `known-bugs/run F185` runs.

It is open, as there has been no time to try a fix.
