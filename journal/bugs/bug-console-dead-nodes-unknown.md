# Two dead nodes of three were shown as unknown

**Found by** an independent model that tested the console in a browser.

**Cause.** Only the leader reported a node as down, and the company had none.

**Fix.** A node without a leader reports each node that it has no connection to as down.

**Test.** `console.TestFailedNodesOfTheOwnCompanyAreShown`.
