# F138: backlog blinds the trial

An independent, model-run test of the operators' and officers' tools found it.

**How it shows.** On a fund with over about 330 payments from 0.1.0, dry runs pass payments that must fail, until one succeeds.

**Cause, as far as known.** Indexing the old ids uses up the 5,000 units of `crates/cli/src/commands/treasury/trial.rs`, and running out counts as no obstacle.

**Test.** `known-bugs/cases/operators/backlog_blinds_trial.py`, which `known-bugs/run F138` runs.

It is open, as there has been no time to try a fix.
