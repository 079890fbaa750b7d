# F2235: passed over restart is accepted

**Found by** an independent, model-run test of the fixes of backups and of the console.

**How it showed.** `restore` makes a home accept an emergency restart that lies in blocks which it has passed over.

A chain is restarted without two of five, and backed up. The producers then go back to a backup from just
before, as the manual allows. Later one loses its disk, and is given the abandoned branch's backup, which
`restore` rightly reads only up to the last common seal. But it takes the producers from the rest: it names
three, and has the home accept the restart, which this chain never had. With --control it is given the earlier
backup.

**Cause.** the same `latest` in `Restore::plan`. `Source::end_at` cuts a rival backup's blocks, checkpoints and certificates, but not its succession. So `Restored.restarts` has the abandoned branch's emergency restart, node/src/backup/restore.rs writes it to the home's `restarts` without --partial, and the command says "the restored chain has had" it and names three producers of five. The backup must end in the segment in which the branches part.

**Fix.** That of [F2234](short-restore-goes-by-later-producers.md): a backup that is read only in part does not reach the tip, so its committees do not count.

**Test.** [`backup/passed_over_restart_is_accepted`](../../tests/regression/cases/backup/passed_over_restart_is_accepted.py).
