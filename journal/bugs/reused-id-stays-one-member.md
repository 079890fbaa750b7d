# F11: a reused id stays one member

**Found by** the project's own records, which admitted it.

**How it showed.** A newcomer with 1 share and a leaver's id turned 90 yes into 90 no. An import that was half loaded at
the upgrade split members from their past.

**Cause.** 0.1.0 recorded a reused id exactly as a new address from an import, and the contracts took both for one
member. It left no trace of those whom an unfinished import had taken out.

**Fix.** A row of that release is a member's only if its address is tied to theirs: it is the same, only moves lie
between, or one import alone has run since. Officers settle a doubt by moving the member to the old address and back.
`take_over` marks those whom an unfinished import may have taken out as awaited, as the present register does.

**Test.** `an_id_that_may_have_been_reused_has_no_claim_until_the_officers_move_it_from_the_old_address` and
`an_import_that_was_half_loaded_corrects_an_id_and_gives_no_older_leavers_past_away` in
`crates/treasury/tests/sandbox/heritage.rs`. The model now tells such stories too, and demands that a member in doubt
has their own row or none.

**Cost, and what is left.** A true member whose address an import of 0.1.0 changed may lose older rows from their
statement, and their vote in a ballot that is still open. Equal shares would be a hint, but where everyone holds one
share they would let any newcomer in.

**Since rules 4.** The inference above is gone, with its tests. Such a row is unknown until the board links it, as `crates/treasury/tests/sandbox/heritage.rs` shows. See [Calls that carry their context](../calls-with-context.md).

**Still open.** In 0.4.0 a case passed only because it linked the member by hand before it looked. Its strict check is back, and is expected to fail.
