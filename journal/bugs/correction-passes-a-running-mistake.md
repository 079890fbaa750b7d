# F3245: A sheet that corrects a running import succeeds, and leaves the mistake

**Found by** a model-run test of 0.6.0.

**How it showed.** The command found 3,000 rows as it wanted them, because the mistake had not landed, and sent only the one other change.

**Cause.** It planned by a register that a running call was about to replace.

**Fix.** A command that changes rows first waits for the register's running and waiting calls. If any of its rows is as asked already, it also voids its signer's approvals that are still on their way.

**Test.** `members/correction_passes_a_running_mistake`, on rules 6 and 7.
