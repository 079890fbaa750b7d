# F16: the commands of 0.1.0 skip checks

**Found by** the project's own records, which admitted it.

**How it showed.** With those commands a returned id got its lost key back and was paid there. And a sheet that the
register refused midway left it half loaded.

**Cause.** Only the present commands check a sheet for these before they send it.

**Fix.** The first is fixed. Those commands read the view `former`, and refuse a sheet that holds an address which it
gives as retired. It now gives so the address with which an id left that has another. Refusing the row in `load` was
rejected, since that is the second fault again.

**Test.** `the_first_releases_clients_see_the_address_that_a_returned_id_left_with_as_retired` in
`crates/treasury/tests/sandbox/heritage.rs`. `known-bugs/run F16` still shows the second.

**Cost, and what is left.** The second is open. Officers approve only a root, so the register first sees a bad id after
the removals are in. It could take the id, which breaks the promise that it refuses such ids, or stage every import and
switch at the end, which was too large a change. Nothing is paid meanwhile, and importing the mended sheet finishes the
load.
