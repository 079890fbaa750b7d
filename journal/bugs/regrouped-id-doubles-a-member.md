# F1914: regrouped id doubles a member

**Found by** an independent, model-run test of the fixes of sheets and the API.

**How it showed.** The manual says that a new id which is a member's in another form, as `ab-7` is for `AB7`, is refused. That
holds only for a sign between a letter and a digit. If a space, a hyphen or an apostrophe comes or goes among
digits or among letters, `import --changes` adds the member a second time, and the dividend pays both rows.
With --control the ids are written as the register has them.

**Cause.** treasury/src/people.rs `spelling` keeps a break between two runs of digits, or of letters. Keeping 1-23 from 12-3 is right, but an id with no break at all should match both.

**Fix.** Ids are also compared with their signs and spaces left out. Two that have the same signs in other places, as `1-23` and `12-3` do, stay apart.
Leavers are found in that way too.

**Test.** [`treasury/regrouped_id_doubles_a_member`](../../tests/regression/cases/treasury/regrouped_id_doubles_a_member.py).
