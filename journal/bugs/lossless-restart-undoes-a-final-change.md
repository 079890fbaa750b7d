# F3212: a restart that says "losses: none" gives a removed producer its seat back

**Found by** a model-run test of 0.6.0.

**How it showed.** The power failed between the final block that decided a removal and the next one. The restart dropped the change with no word.

**Cause.** `assemble` took the base's committee, and ignored the change that the base had decided.

**Fix.** The restart carries out a decided removal. Any other decided change must be [declared](../restarts-lose-only-what-they-declare.md) lost, and the output names it.

**Test.** [`recovery/lossless_restart_undoes_a_final_change`](../../tests/regression/cases/recovery/lossless_restart_undoes_a_final_change.py), and the simulator's stories, which check every restart's base for a decision.
