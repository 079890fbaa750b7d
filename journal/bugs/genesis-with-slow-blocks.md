# F49: genesis with slow blocks

**Found by** an independent, model-run test of the ledger, the VM, the state and the SDK.

**How it showed.** An accepted genesis gave blocks of 4 to 17 s in a 2 s slot.

**Cause.** Nothing cuts a first run or a guaranteed step short, and no check held `step_units` against the slot.

**Fix.** `genesis assemble` and `devnet` refuse such a genesis. The script now ends well if that happens.

**Test.** `no_new_genesis_has_steps_that_outlast_its_slot_and_an_old_one_still_opens` in `crates/types/tests/encodings.rs`.

**Cost, and what is left.** A chain that an earlier release began with such a genesis still opens, and is as slow as it was.
