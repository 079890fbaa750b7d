# F1200: nothing tested an upgrade of a running chain between two releases

**Found by** an independent, model-run review of the project's own records.

**How it showed.** Release 0.4.0 promised that the next upgrade happens while the chain runs. Its only test used one binary for both ends, and nothing pinned what that release had stored.

**Cause.** There had been no later release to test against.

**Fix.** [Rules 5](../rules-5.md), which a running chain takes only by approval.

**Test.** `upgrade/rolling_move_to_rules_5`, and `nodes/recordings.rs`. No fault was ever seen, so the row is `unshown`.
