# `token issue --expires ""` issued a token that never expired

**Found by** an independent model that tested the clients.

**Cause.** An empty value counted as an absent flag, although an unset shell variable gives one.

**Fix.** The value is parsed whenever the flag is present.

**Test.** `TestClientCommands/an_empty_expiry_issues_no_token`.
