# F2832: a vote unit leaves one voter in the totals

**How it showed.** One of 16 members had 1,500 shares, and the rest up to 112. With `--vote-unit 1000`, eleven votes weighed nothing, and the totals were the twelfth.

**Cause.** The contract demanded only that the unit be large enough for the search.

**Fix.** It takes only the least such unit, which is 1 up to 2^48 shares.

**Test.** `only_a_ballot_that_can_be_decrypted_opens_and_its_secrecy_is_part_of_it`, in [the treasury's tests](../../crates/treasury/tests/sandbox/secret.rs).
