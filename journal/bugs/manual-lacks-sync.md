# F372: three steps of the manual lack a `sync`

**Found by** an independent, model-run test that followed the manual with a power cut after each step.

**How it showed.** A cut emptied the copy that is made before an upgrade, brought back the old settings of a moved producer, and undid the first step of a restore. No final block was lost.

**Cause.** Those steps are the operator's own commands, and nothing synced what they wrote.

**Fix.** Each says to run `sync`.

**Test.** That test repeated the first two with a `sync`, and both held. No test in the project follows the manual's words.

**Cost.** None.
