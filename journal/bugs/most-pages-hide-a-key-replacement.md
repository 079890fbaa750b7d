# F1407: most pages do not warn of a replacement of the keys

**Found by** an independent, model-run test of the console.

**How it showed.** A member who only opened shops' links never saw "Your keys are about to change".

**Cause.** Two pages each drew the warning themselves.

**Fix.** The frame draws it above every page.

**Test.** "every page warns of a replacement" in `web/test/takeovers.test.ts`.

**Cost, and what is left.** One more request every 4 s on each page of a member who is signed in.
