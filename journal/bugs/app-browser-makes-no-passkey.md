# F1082: an app's browser makes no passkey, and does not say so

**Found by** an independent, model-run test of outside services and devices.

**How it showed.** The page promised a passkey, made none, used the link up, and paid with no check.

**Cause.** `enrol` fell back to a key in the browser.

**Fix.** Such a browser is offered no claim. The page says to open the link in the device's own browser.

**Test.** "a browser without passkeys offers no claim" in `web/test/takeovers.test.ts`, and the case `console/app_browser_makes_no_passkey`.

**Cost, and what is left.** A member who has no browser with passkeys needs the command line.
