# F1411: "Remove" cannot be undone on the device that pressed it

**Found by** an independent, model-run test of the console.

**How it showed.** Keys have no names, so the wrong one is easily picked, and no button takes that back.

**Cause.** "Stop it" is offered only for changes that another key began.

**Fix.** Rules 5 have a change, `keep`, by which a key takes back its own request, and the page has **Keep it**. Adding the key again could have meant that, but then a late copy of the first `add` would have undone a removal.

**Test.** `web/test/devices.test.ts`.
