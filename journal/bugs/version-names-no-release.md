# F115: version names no release

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** `--version` said 0.1.0 for the releases of both format 1 and format 2, so an operator could not tell which binary a machine had.

**Cause.** The workspace's version was never raised.

**Fix.** This release is 0.3.0, and the changelog has a section for each. The release of format 2 is called 0.2.0 there, though its binary will always say 0.1.0.

**Test.** `tests/regression/cases/upgrade/version_names_no_release.py`.

**Cost.** A crate's version enters its symbols' hashes, so the contracts' modules have other bytes. That will hold for every later version: raising it needs `contracts/build`, and must leave the copies in the ledger's folders of rules alone.
