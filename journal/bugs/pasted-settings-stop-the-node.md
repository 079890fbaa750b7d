# F3401: settings that are pasted from the manual stop the node

**Found by** a model-run test of 0.6.0.

**How it showed.** The manual's `[backup]` lines, or `chain.archive = true`, were put at the end of `settings.toml`. `card.json` was not among the files to keep.

**Cause.** The file already has each heading, and TOML allows it once.

**Fix.** The manual and the error say under which heading a setting goes, and the manual lists `card.json`.

**Test.** None.
