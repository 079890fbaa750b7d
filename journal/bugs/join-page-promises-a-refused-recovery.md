# F1410: a new phone is promised a recovery that the board cannot give

**Found by** an independent, model-run test of the console.

**How it showed.** After an objection the page still said that the key would work once approved, while `replace-key` was refused.

**Cause.** The page does not read `has_objected`.

**Fix.** The page says that a device has barred the board, and what is left to do. **Stop it** says beforehand that it has this effect.

**Test.** `web/test/devices.test.ts`.
