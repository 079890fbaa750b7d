# F1013: rival pledges end the chain

**Found by** an independent, model-run review of the project's own records.

**How it showed.** One operator's slip in an emergency restart stops the chain, and the manual has no way on.

Three of seven producers are lost. One of the other four mistypes a name after --without, and signs the hash
that their own `plan` printed. Neither restart has a majority, no signer may sign the other, and none votes
any more. With --control all four type the same names.

**Cause,** from reading the code. `chain restart sign` binds the producer before it knows that a majority means the same restart.

**Fix.** None has been tried yet.

**Test.** [`admitted/rival_pledges_end_the_chain`](../../known-bugs/cases/admitted/rival_pledges_end_the_chain.py), which is expected to fail.
