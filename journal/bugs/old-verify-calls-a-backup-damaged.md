# F1806: 0.4.0 called a sound backup damaged

**Found by** an independent, model-run test of mixed versions.

**How it showed.** After the move to rules 5, `backup verify` of 0.4.0 called a sound backup damaged.

**Cause.** That of [F1802](old-binary-erases-final-blocks.md): 0.4.0 took blocks that it could not decode for damage.

**Fix.** A backup's manifest, a continuous one's too, now has the version of its node's log. So 0.4.0 asks for a later release.

**Test.** [`upgrade/old_verify_calls_a_backup_damaged`](../../tests/regression/cases/upgrade/old_verify_calls_a_backup_damaged.py).
