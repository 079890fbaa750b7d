# F1421: a revocation that came too late is shown as a success

**Found by** an independent, model-run test of the console.

**How it showed.** An officer revoked a `replace-key` just after its last approval, and read a green "Your revocation is final".

**Cause.** The page looked only at a contract's result, and a motion has none. It guessed the proposal's fate from its absence.

**Fix.** The page reads `motion.is_done` in the revocation's receipt, and asks the node for the motion's fate.

**Test.** "an officer is told whether their revocation" in `web/test/takeovers.test.ts`.

**Cost, and what is left.** The fate of a proposal about a ballot is still not known.
