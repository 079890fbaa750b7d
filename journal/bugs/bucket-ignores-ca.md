# F1084: `--ca` is not used for a bucket

**Found by** an independent, model-run test against outside systems.

**How it showed.** `backup verify --ca` failed on a bucket with a private authority.

**Cause.** Only the API's client was given the file.

**Fix.** The bucket's client gets it too, in every command.

**Test.** `tests/regression/run backup/bucket_ignores_ca`, which shows the bug on 0.4.0.

**Cost, and what is left.** It takes the place of the system's list. Whoever sets it for the API and uses a public bucket must put both authorities into the file.
