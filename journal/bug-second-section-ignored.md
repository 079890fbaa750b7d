# F121: second section ignored

An independent, model-run test of the core found it.

**How it shows.** A module's second `marrowgate.caps` section is ignored, where it should be refused.

**Cause, as far as known.** Only the first section of that name is read.

**Test.** `known-bugs/cases/core/second_section_ignored.py`, which `known-bugs/run F121` runs.

It is open, as there has been no time to try a fix.
