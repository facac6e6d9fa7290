# A test interchange was committed

Found by an independent model that tested the freight tasks. If the interchange before it lacked its last terminator, a test
interchange moved custody.

**Cause.** Its UNB became part of the previous segment, and a message without a UNB counted as live.

**Fix.** A segment that contains the start of a UNB ends the open interchange, and invalidates the messages up to the next UNZ.
Messages outside an interchange are held back until it is known that no UNZ follows. Any indicator but 0 counts. Files of bare
messages still work.

**Test.** `TestMessagesWithoutTheirInterchangeHeaderAreInvalid` cuts the first interchange at every byte.
