# The error that stopped a node was no JSON log line

**Found by** an independent model that followed the runbooks.

**Symptom and cause.** `nerova node run` returned the error, which was printed as plain text like that of any command. A collector of JSON lines
missed why the node had stopped.

**Fix.** The command logs it with the level `ERROR`, and prints nothing else. Only an error before the configuration is loaded, which names the
company and the node, stays plain text.

**Test.** `operations.TestErrorThatStopsANodeIsAJSONLogLine`.
