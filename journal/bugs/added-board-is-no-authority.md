# F1066: a board that an upgrade adds is not the authority

**Found by** an independent, model-run test of the engine.

**How it showed.** After an upgrade added a board of three, the deployer alone upgraded the contract again and took its money.

**Cause.** Only a deployment tied the authority to the declared board.

**Fix.** Under rules 5 one function derives the authority, so it also holds for boards that were added earlier. An authority that was given
up stays so, since users were promised that the code is final. Under rules 4 `contract upgrade` hands the authority over once the upgrade has landed.

**Test.** `a_board_that_an_upgrade_adds_is_the_authority_unless_that_was_given_up` in `crates/ledger/tests/ledger/authority/terms.rs`,
`a_board_that_an_upgrade_adds_takes_the_authority_from_the_deployer` in `crates/cli/tests/nodes/treasury/motions.rs`, and the case `contracts/added_board_is_no_authority`.

**Cost, and what is left.** Such an upgrade waits for its end whatever `--wait` says. Under rules 4 it is refused if another contract's board holds the
authority, and a deployer who uses another program keeps the authority.
