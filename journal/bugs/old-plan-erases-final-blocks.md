# F1803: a plan of 0.4.0 erased final blocks

**Found by** an independent, model-run test of mixed versions.

**How it showed.** After the move to rules 5, `chain restart plan` of 0.4.0 refused, and yet the stopped producer had lost its last final blocks.

**Cause.** That of [F1802](old-binary-erases-final-blocks.md): 0.4.0 took blocks that it could not decode for damage.

**Fix.** The log now has a version that 0.4.0 refuses before it saves a listing.

**Test.** [`upgrade/old_plan_erases_final_blocks`](../../tests/regression/cases/upgrade/old_plan_erases_final_blocks.py).
