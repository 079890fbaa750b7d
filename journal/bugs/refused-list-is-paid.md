# F69: a list was refused whole, and all of it was paid

**Found by** an independent, model-run test of clients' records against every promise, and by a review of the code.

**How it showed.** A list of transfers got 429 or 503 and no verdicts, was never sent again, and became final.

**Cause.** Two steps could fail after the list was on disk, and their error replaced the whole answer. One looked up in the history
whether a refused transaction had in fact taken effect. The other charged the reply to the budget for unread replies. Besides, a
call that the node had stored but no second node kept yet was called `refused`, with the code of a node that had taken nothing.

**Fix.**

- The reply's room is taken before anything is stored, and what is not needed is given back.
- Everything after that, in `submit/verdict.rs`, returns verdicts and no error. A look-up that fails leaves open only its own verdict.
- There is a fourth verdict, `unknown`, and a code `in_doubt`. A transaction that the node holds is never called refused for being
  busy or behind, even if an earlier request brought it.

**Tests.** `verdicts::a_list_whose_reply_has_no_room_is_refused_before_any_of_it_is_stored` and
`verdicts::a_call_that_no_second_node_keeps_is_not_called_refused`. Both failed before the fix. No test in the project makes
the look-up fail.

**A wrong guess.** I first called an expired transaction `in_doubt` until a final block has passed its time. A test of stale answers
demands `not_ready` there, and is right: that request stored nothing.

**Cost.** One look into the pool for each transaction, not measured. While slow readers hold the budget for replies, a list of over 36 is
refused even if its reply would have been short. A client of the last release cannot decode `unknown` in borsh, and reports an unknown outcome.

**Left.** A refusal speaks only of its own request. One that comes before the body is decoded cannot know of an earlier copy.
