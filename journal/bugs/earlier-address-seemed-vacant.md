# F981: a member's earlier address seemed vacant

An independent, model-run trial of imports found it.

**How it showed.** Two members had traded addresses. From then on `import --changes` could change neither alone: its dry run said that an address would be retired, and the register refused that.
An approver of such a change from a whole sheet was told that it matched no sheet. No row or payment went wrong.

**Cause.** Those commands plan from an excerpt of the register. An id brings its earlier address into the excerpt, but not the member who now has that address. So the plan took it for one that was given up.

**Fix.** The excerpt's reader also asks who holds each such address.

**Test.** `a_member_can_be_changed_while_another_has_their_earlier_address`, which fails without the fix.

**Cost.** One more round of views, and only if a named member has had another address.
