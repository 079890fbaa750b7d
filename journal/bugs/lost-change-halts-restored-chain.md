# F1041: one returning follower halted a restored chain for good

**Found by** an independent, model-run test of changes of the chain.

**How it showed.** The producers went on from a backup of before a change of the price. A follower that had been off came back, and they all stopped, also after restarts.

**Cause.** A handover was taken from any peer, and saved. Its certificate is valid on a branch that has been given up too.

**Fix.** A producer that recovers with `--trust-disk` saves its epoch in `gone-back`. While its disk is sound and it is in that epoch, it takes later handovers only from a node that has a seat on either branch.

**Test.** The case `recovery/lost_change_halts_restored_chain`, which fails on 0.4.0.

**Other ways.** Distrusting every follower would strand a founder whose colleagues have all been replaced. Distrusting them while blocks are being made would let a rolled-back lone founder run a second chain beside the real one.

**Left.** A producer of the lost branch still stops the chain, as the manual warns, and that stop outlasts it. One that has gone back, and then sleeps while all its colleagues are replaced, needs a producer as a seed.
