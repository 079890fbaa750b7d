# F3020: `producers` advised a restart while blocks were final

**How it showed.** Of four producers, one was dead and one slow. The command said that nothing could go on. With seven it named `chain restart`. Blocks became final in every slot.

**Cause.** Its advice went by the margins, which count only healthy producers. Those that are slow or behind still vote.

**Fix.** The advice counts them, and says to mend them. The margins are unchanged.

**Test.** A unit test of the advice. It was not tried again on real nodes.
