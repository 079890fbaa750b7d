# F2105: revoke claims anothers motion

**Found by** an independent, model-run test of the clients, the console and a treasury's commands.

**How it showed.** An officer who revokes another's order about an account is told "revoked", and it is then carried out.

Ann proposes to give a member's account to a wrong key. Bob sees that in `proposals`, and runs `revoke`. For a
payment that fails with "you have not approved this proposal". Here it prints "revoked", and exits with 0,
although Ann's approval stands. Cy's then carries it out. With --control Ann herself revokes.

**Cause.** crates/cli/src/commands/treasury/motions.rs `revoke` and `say` print `revoked` whatever the count says, and never check that this officer was among `open.approvers`, nor print the approvals that remain.

**Fix.** The revocation is still sent, since an approval may be on its way. The command then fails, and names those whose approvals stand.

**Test.** [`treasury/revoke_claims_anothers_motion`](../../tests/regression/cases/treasury/revoke_claims_anothers_motion.py).
