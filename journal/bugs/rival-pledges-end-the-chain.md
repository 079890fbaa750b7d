# F1013: rival pledges end the chain

**Found by** an independent, model-run review of the project's own records.

**How it showed.** One operator's slip in an emergency restart stops the chain, and the manual has no way on.

Three of seven producers are lost. One of the other four mistypes a name after --without, and signs the hash
that their own `plan` printed. Neither restart has a majority, no signer may sign the other, and none votes
any more. With --control all four type the same names.

**Cause.** `chain restart sign` binds the producer before it knows that a majority means the same restart.

**Fix.** A producer may sign a second restart if the two committees cannot each have a majority with nobody in common, and `accept` refuses a rival of the restart that it has taken.
After one wrong name, that allows either the right restart, or one without only those whom both lists name.

**Set aside,** by reasoning. Letting a pledge list its signer's earlier ones forks when two operators change their minds in opposite directions. A round of revocable intents would change the released steps for everyone.

**Left.** Several wrong names, or a wrong name together with a missed change, can still leave no restart that a bare majority may sign.

**Test.** [`recovery/rival_pledges_end_the_chain`](../../tests/regression/cases/recovery/rival_pledges_end_the_chain.py). The model check `of_two_rival_restarts_only_one_can_make_a_block` covers the rule.
