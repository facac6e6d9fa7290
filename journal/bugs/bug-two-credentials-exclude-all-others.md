# One or two credentials could take every connection or stream

Found by reading, when the limits of calls were written. Two credentials could fill a node's streams, and one its connections, calls or watches.

**Cause.** Only administrators had a reserve.

**Fix.** A credential with at most 32 open calls passes a full limit through a second reserve: 1,024 calls, 256 watches and 2.8% more connections.
A fixed share for each credential was rejected, because a company with one application would lose most of the stated capacity. With that alone, 15 further
credentials used up the connections, and 8 the watches. So the second half of each reserve is only for a credential's first two calls, which raises
those numbers to about 105 and 68. No finite reserve serves any number of credentials.

**Cost.** Four credentials, instead of eight, get 32 watches each from the reserve.

**Tests.** `TestTwentyCredentialsLeaveAConnectionAndAWatchForAnother`, `TestFewCredentialsCannotTakeEveryConnectionOrWatch` and `TestIdleCallsLeaveRoomForOtherCredentialsUnaryCallsAndAdministrators`.
