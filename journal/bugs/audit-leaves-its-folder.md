# `audit` left its folder on SIGTERM

**Found by** an independent, model-run test of the operators' tools, as a lead.

**Cause.** Only Ctrl-C unwound the command, and only once it had connected.

**Fix.** It takes over both signals before it makes the folder.

**Test.** `an_audit_that_is_told_to_stop_removes_its_folder`.
