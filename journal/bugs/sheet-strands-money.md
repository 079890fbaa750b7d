# F100: a sheet stranded money

**Found by** an independent, model-run test of the treasury, sheets and ballots.

**How it showed.** A sheet gave a member another treasury's register, and their dividend was paid there.

**Cause.** `import` knew only its own treasury's contracts, and `create` none.

**Fix.** `create`, `import` and `approve` refuse any treasury's register or ballots. One request for each of 400,000 members is too slow, and an address does not show that it is a contract's. So the node lists its contracts at `GET /v1/contracts`, and only those in the sheet are looked at.

**Test.** `no_sheet_gives_a_member_another_treasurys_register_or_ballots`, and `tests/regression/run F100`.

**Cost.** One new route, and one request for each 1,000 contracts on the chain.

**Earlier releases' commands.** Those of 0.1.0 can [no longer begin an import](old-commands-skip-checks.md), which
`tests/regression/cases/upgrade/old_command_strands_money.py` shows.

**What is left.** The register itself still accepts such a member, and so do the commands of 0.2.0, and `create` of 0.1.0. A contract can learn only that an
address is a contract's, and another treasury's fund is a sound member. A new host call could tell, but the register first sees a row in
`load`, where a refusal leaves it half loaded. To stop those commands sooner is to stop all their imports. The other treasury's officers can `recover` the money.
`tests/regression/cases/upgrade/second_release_strands_money.py` shows it.

**Since rules 4.** The commands of earlier releases can approve no import. See [Calls that carry their context](../calls-with-context.md).
