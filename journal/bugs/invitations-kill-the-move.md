# F1281: A stranger's invitations make the move to rules 5 run out of memory

**Found by** an independent, model-run test of approvals and the move to rules 5.

**How it showed.** Invitations that a stranger has approved under 0.4.0 make the move to rules 5 run out of memory.

Anybody may be the guardian of a contract of their own. The move files every range of every batch that has
not expired in a row of its own, all in one block. A range took 8 bytes under rules 4. The node may have 3
GB, of which it has needed a tenth. The change cannot be taken back. With --control all batches have the
same ranges.

**Cause.** The move filed each range of each batch in a row of its own, all in one block.

**Fix.** The move reads nothing of the guardians. Each guardian's own approvals and revocations catch up, a bounded step each. A batch is filed in at most 4 rows.
Reading every batch at each take-back was rejected, since that work has no bound.

It costs two things. A guardian with over about 480 unexpired batches, or 8,192 rows, has its first approvals refused, and must send them again.
An account in a narrow gap of a batch with over 4 ranges cannot be taken back until that batch expires.

**Test.** `tests/regression/cases/ledger/invitations_kill_the_move.py`.
