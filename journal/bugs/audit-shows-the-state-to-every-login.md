# F3562: An audit shows the state to every login

**Found by** a model-run test of the fixes that followed 0.6.0.

**How it showed.** Another login copied the accounts from a running audit's folder in `/tmp`.

**Cause.** The folder's mode was left to the umask.

**Fix.** It is created with mode 0700. So is the folder for unpacking a backup, which was closed only afterwards, and not at all under a umask of 0.

**Test.** `gateway/audit_shows_the_state_to_every_login`.
