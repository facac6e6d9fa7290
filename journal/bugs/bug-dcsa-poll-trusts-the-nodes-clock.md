# A DCSA poll ended early on a node with a wrong clock

**Found by** independent models that tested clocks, and the fixes of feeds.

**Symptom.** The next poll, from the time of this one, missed events in two cases. A lagging node with a slow clock answered while its company could not write.
And a node whose clock was an hour ahead answered after 10 s.

**Cause.** Three timeouts each ended the wait with a success. They assumed that the node's clock was within 10 s of the voters'.

**Fix.** One rule replaces them. No later block may be dated before the node's clock, nor before the voters' median clock, both as of the poll's start. The shared time shows that in a busy
consortium, and the time floors in an idle one. A leader with a waiting poll asks for the clocks with its heartbeats, and counts only answers that follow the echo of such a heartbeat.
A node that is over 10 s ahead answers 503 and names its clock. A participant keeps each voter's first answer until it has applied that slot, because under load it never has the newest.

Our first version gave the median as an offset from the agent's clock. That clock ignores a sudden step for 15 minutes, so a node that had just stepped ahead still answered. The status now has the median as a date.

**Rejected.** Extrapolating earlier clock reports needs no request, but both of a node's clocks stop while its machine is suspended. The highest proposed slot needs no clock, but a liar can name any.

**Cost.** A node that is over 10 s ahead serves no poll without an end time in the past, also to a client that uses a cursor. While more than f voters run 0.4.0, a company that cannot write gets 503 under load, and a node's clock is not checked.
With one voter down and another's clock slow, a poll still takes 10 s, because that voter's floor stays behind.

**Tests.** `server.TestPollOfALaggingNodeThatCannotWriteDoesNotTrustItsClock`, `agent.TestIdleTimeFollowsTheMedianClock`, `TestIdleSlotDependsOnTheVotersClocksAndNotOnTheNodes` and `TestBusyVotersReportTheirClocksOnlyForAPoll`.
With real processes, and one node's clock at +1 h, +5 s and -1 h, its polls took 0.4 s (503), 5 to 6 s and 0.2 to 0.6 s.
