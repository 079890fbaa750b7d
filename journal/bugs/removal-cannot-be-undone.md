# F1411: "Remove" cannot be undone on the device that pressed it

**Found by** an independent, model-run test of the console.

**How it showed.** Keys have no names, so the wrong one is easily picked, and no button takes that back.

**Cause.** "Stop it" is offered only for changes that another key began.

**Fix.** None yet.

**Test.** F1411 in `web/test/open-wallet.test.ts`, which is expected to fail.
