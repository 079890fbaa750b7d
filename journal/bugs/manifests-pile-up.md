# F1026: manifests are never deleted

**Found by** an independent, model-run test of backups.

**How it showed.** The place gained a manifest for every commit, about 300 MB a day, and each commit listed them all.

**Cause.** The sender never handed its previous manifest to the upkeep.

**Fix.** It does, and lists only from its own manifest on. A reader whose manifest has been deleted under it asks for the next.

**Test.** `tests/regression/run backup/manifests_pile_up`, which shows the bug on 0.4.0. `backup/released_backups_carry_on` sees that those of 0.4.0 are still cleared at a start.

**Cost, and what is left.** One more deletion for each commit.
