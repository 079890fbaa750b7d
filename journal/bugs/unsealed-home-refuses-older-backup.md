# F2135: a home that lacks one seal refuses an older backup

**Found by** the fix of F1029, which left it.

**How it showed.** `restore` refused a sound backup, even with `--partial`, or with a later backup beside it.

**Cause.** Only the seal of the backup's last complete segment counted as proof of the branch.

**Fix.** A later seal counts too, if the backups' blocks lead to it without a gap. Failing that, `--partial` takes the backup up to the last earlier segment whose seal the home has.

**Test.** [`backup/unsealed_home_refuses_older_backup`](../../tests/regression/cases/backup/unsealed_home_refuses_older_backup.py).

**Cost, and what is left.** Blocks that no hash or seal of the home leads to are not taken. A backup of a branch that was given up has true certificates too, so nothing tells the two apart.
