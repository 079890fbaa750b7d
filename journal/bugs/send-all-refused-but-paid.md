# F70: `send_all` reports a refusal of transfers that are paid

**Found by** an independent, model-run test of the API, the clients and the commands.

**How it showed.** In a halt a node took 116,280 of 150,000 transfers and was then full. `send_all` returned
its `busy` as a plain refusal.

**Cause.** Doubt was kept for one request at a time, and an acknowledged transaction raised none.

**Fix.** A list is refused only if none of it can have been taken: in this request, an earlier one, or an
earlier call on the same client, which remembers the last 65,536 ids.

**Test.** `a_list_is_refused_only_if_none_of_it_was_taken` and
`a_client_remembers_what_it_may_have_left_at_a_node` in `crates/client/tests/refusals.rs` failed without the
fix.

**Cost, and what is left.** A list with one bad transaction among good ones gives `OutcomeUnknown`, with that
refusal as its cause, where it gave `Rejected`. `try_submit` gives each verdict.
