# F323: depth that a view makes itself holds its thread

**Found by** an independent, model-run test, as a lead.

**How it showed.** A view wrote keys that lie 500 deep, and read two of them in turn. On a loaded machine its 2 million units took 48 s, against 1 s with ordinary keys,
and the short lane's 100,000 took 0.9 s against 0.06 s. A simulation has twenty times the units.

**Cause.** Fees do not cover the depth that a call makes. Blocks count far chunks for that, but views and simulations did not.

**Fix.** A lane grants 25 far chunks for each of its units, which is the ratio that blocks use. Past that, a short run starts again in the long lane, and a long one is refused with 413.

**Cost.** Such a call cannot be simulated, and needs `--max-units`. One that pays for all its depth never meets the limit.

**Test.** `a_run_is_refused_once_the_depth_that_it_has_made_is_more_work_than_its_nodes_limit`.
