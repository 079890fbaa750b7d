# F2107: stopped node names its own release

**Found by** an independent, model-run test of upgrades and backups.

**How it showed.** A chain of 0.4.0 moves to rules 5, and a follower that still runs 0.4.0 stops with status 78.

Its log should name the release that it needs. It says to install release "0.4.0", which is the one that has
just stopped, and an operator who does so gets the same again. The proposal carries the proposer's version,
and this code still calls itself 0.4.0. For the same reason neither `--version` nor a node's log shows who has
upgraded. With --control the follower is upgraded before the move.

**Cause.** the workspace's version is still 0.4.0, and `chain propose --rules` puts that into the change, so 0.4.0 says `install release "0.4.0"`, for good on that chain; `--version` and the start line of the log are also the same for both (F115 again).

**Fix.** The version is 0.5.0, so the change names that release. It cost one more build of the modules, whose bytes depend on the version.

**Test.** [`upgrade/stopped_node_names_its_own_release`](../../tests/regression/cases/upgrade/stopped_node_names_its_own_release.py).
