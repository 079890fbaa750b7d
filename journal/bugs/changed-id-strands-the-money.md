# F1003: a corrected id parts a member from their account

**Found by** the project's own records, from which an independent, model-run test made a script.

**How it showed.** 1027 became 1072 in a sheet without addresses, and got an empty account.

**Cause.** Only an id that looked like a leaver's raised a doubt.

**Fix.** A joiner with no address is in doubt if a whole sheet lacks any member, or if a sheet of changes removes one with the same shares. See [who a row is](../who-a-row-is.md), also for what is left.

**Test.** `tests/regression/run F1003`, and `a_joiner_who_may_be_a_corrected_id_gets_an_account_only_if_that_is_denied`.

**Cost.** Such an import needs `--new-people`.
