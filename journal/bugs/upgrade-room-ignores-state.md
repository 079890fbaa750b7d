# F221: the room for an upgrade counted no state

An independent, model-run test of the operators' tools found it.

**How it showed.** A producer of 0.1.0 was given the room that it asked for, converted its home, and then stopped on a full disk at every start.

**Cause.** The estimate left out the state that the old release had not saved, and the second state of an archive's index by account.

**Fix.** It adds `chain.checkpoint_bytes`. The index by account, whose size nothing foretells, waits while less than 256 MiB are free.

**Cost.** An upgrade asks for up to 96 MiB that it may not need. On a nearly full disk an account's history answers 503.

**Test.** `tests/regression/run F221`.
