# F3561: A restored home is open to every login

**Found by** a model-run test of the fixes that followed 0.6.0.

**How it showed.** After a `restore` into a home that was made by hand, another login copied the chain.

**Cause.** Only `init` and a node's start closed a home.

**Fix.** A restore closes it before it writes the chain.

**Test.** `backup/restored_home_is_open_to_every_login`.
