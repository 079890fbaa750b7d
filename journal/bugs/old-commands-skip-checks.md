# F16: the commands of 0.1.0 skip checks

**Found by** the project's own records, which admitted it.

**How it showed.** With those commands a returned id got its lost key back and was paid there. And a sheet that the
register refused midway left it half loaded.

**Cause.** Only the present commands check a sheet for these before they send it.

**Fix.** Those commands read the view `former`, and refuse a sheet that holds an address which it
gives as retired. It now gives so the address with which an id left that has another. Refusing the row in `load` was
rejected, since that is the second fault again.

For the second, officers approve only a root, so the register first sees a bad id after the removals are in. But only those commands
read `former`, and they do so before they send. So it now fails and names the remedy, unless the register is empty or half loaded. Refusing an
import that names no basis would have done too, but would have broken a call that the manual of 0.2.0 lists.

**Test.** `the_first_releases_clients_see_the_address_that_a_returned_id_left_with_as_retired` and
`the_first_releases_commands_can_plan_no_new_import` in `crates/treasury/tests/sandbox/heritage.rs`, and `tests/regression/run F16`.

**Cost.** The commands of 0.1.0 can create a treasury and finish a load, but can neither `import` nor `move`. A bad id in the sheet that they create
one with still leaves it half loaded, with nobody removed.
