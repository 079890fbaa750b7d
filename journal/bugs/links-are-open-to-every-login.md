# F3274: invitations are open to every login

**Found by** a model-run test of 0.6.0.

**How it showed.** `treasury invite … > links.csv` left a file of mode 644, and another login claimed an account.

**Cause.** The shell makes that file, by the umask.

**Fix.** A treasury command closes the file that its output goes to before it prints. See [private by default](../private-by-default.md).

**Test.** `tests/regression/run F3274`.

**Cost.** Output that goes through a pipe, as to `tee`, is out of its reach.
