# The console showed a revoked token's data to the next token

**Found by** an independent model that tested the console in a browser.

**How it showed.** After a full token was revoked and a narrow one signed in, the earlier private keys and health tiles stayed on the page.

**Cause.** A refused token only hid the dashboard. A panel that the next token may not read was never drawn again.

**Fix.** The page reloads, as it does at a sign-out, and then shows the refusal. Clearing each panel would leave the next new one out.

**Test.** `console.TestNothingOfARevokedTokenStaysOnThePage`.
