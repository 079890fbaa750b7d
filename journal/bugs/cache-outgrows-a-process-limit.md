# F672: the state's cache outgrows a limit on the process

**Found by** `upgrade/audit_runs_out_of_memory`, whose node has 1 GiB. That case is run by hand, and had not run since the cache's default grew to 3 GiB.

**How it showed.** The node died during one long call. Release 0.3.0 took 414 MB for it.

**Cause.** The cache was sized by the machine's memory and by control groups, but not by `RLIMIT_DATA`.

**Fix.** That limit counts too.

**Test.** The same case.
