# Frames of invalid transactions exhausted a node

**Found by** an independent model that tested the clients. 64 streams, whose frames of 2 MB each held 990,000 empty transactions, took a node past 4 GiB.

**Cause.** A frame reserved memory for its bytes only. All its refusals, each with a message for every transaction, were built before any was charged.

**Fix.** The node counts a frame's calls and transactions, and reserves for them before it decodes the frame. A refusal that lists transactions is encoded and
charged at once, so only one such list exists for each frame. The same load now peaks at 744 MiB. It costs one more pass over the field lengths, and a
frame of over about 500 transactions can wait for a larger one.

**Test.** `TestFrameIsChargedForItsTransactions`.
