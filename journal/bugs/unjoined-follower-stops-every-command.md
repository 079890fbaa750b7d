# F3223: one follower that has not joined a restart stops every command

**Found by** a model-run test of 0.6.0.

**How it showed.** With that follower first in `--api`, commands called four healthy nodes behind.

**Cause.** Both clients demanded of every node the highest height that any had shown.

**Fix.** They keep heights only for the timeline of the last current node. See [heights and timelines](../heights-and-timelines.md).

**Test.** `tests/regression/run F3223`.
