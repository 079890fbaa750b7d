# F3248: The link to an account that Ada has left is marked with an id that is now Ben's

**Found by** a model-run test of 0.6.0.

**How it showed.** After a renumbering, `invite` printed `1001 (former)` for her earlier account, and Ben claimed it.

**Cause.** The mark had the id that the register noted when the account was left.

**Fix.** It has the present id of the member with that number. A leaver whose id has passed on is marked as such.

**Test.** `members/former_link_names_another_member`.
