# F136: read error gives status 78

An independent, model-run test of the operators' and officers' tools found it.

**How it shows.** One passing read error on `key.json` makes a node exit 78, so systemd does not start it again.

**Cause, as far as known.** A failure to read the key is treated as a mistake in the home.

**Test.** `known-bugs/cases/operators/wrong_exit_statuses.py`, which `known-bugs/run F136` runs.

It is open, as there has been no time to try a fix.
