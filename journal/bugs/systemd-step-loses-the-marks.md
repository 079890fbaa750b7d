# F3400: the manual's move to systemd halts the chain

**Found by** a model-run test of 0.6.0.

**How it showed.** Producers that had run by hand took the step to systemd together. The unit names another folder of marks, so all were blank, and the log said to put back their disks.

**Cause.** The step did not move the marks.

**Fix.** It does now, and the log of a producer whose mark is gone says that moving them is enough.

**Test.** None. That a start with the right folder is sound again is tested in `store/src/trust/tests.rs`.
