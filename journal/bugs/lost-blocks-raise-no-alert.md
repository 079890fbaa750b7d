# F1123: lost blocks raise no alert

**Found by** an independent, model-run test of storage and resources.

**How it showed.** A chain has lost final blocks, its only producer knows that, and neither its health nor any alert shows it.

The file of one old segment is lost. The producer answers 410 for those blocks, lists them as missing and
counts them in `marrowgate_lacking_segments`. But it is ready and healthy, and no rule of deploy/alerts.yml
reads that metric. So nobody is told while a backup could still bring them back. --control keeps the file.

**Cause,** from reading the code. No rule reads `marrowgate_lacking_segments`.

**Fix.** The new `marrowgate_missing_blocks` pages after two minutes, and a share that is lacking for an hour raises a ticket. `deploy/alerts-test.yml` tries both.
Health stays 200, since every producer lacks the same blocks, and a balancer would otherwise take them all out.

**Test.** [`backup/lost_blocks_raise_no_alert`](../../tests/regression/cases/backup/lost_blocks_raise_no_alert.py).
