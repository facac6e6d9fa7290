# The memory of requests and responses

## Problem

Each path counted items, and nothing bounded their bytes. 60 readers of one large receipt took 5 to 7 GB.

## Decision

One budget has a part for each kind of work that can stall alone. A single pool was rejected on paper: stalled shared writes, or readers that never
read, would fill it and stop private writes. The 60 readers now take 682 MiB.

- **gRPC has no call for "sent".** The server appends an empty buffer to each response, whose pool releases the reservation when gRPC frees it.
  gRPC does not free buffers when a connection ends, so closing the socket releases them too. A test covers each ending.
- **Received bytes** were estimated from the socket, so flow control frames used up the budget. The server now follows the HTTP/2 frame headers and
  charges only data, to its stream.
- **Point reads reserve nothing in advance.** With 3 MiB each, 42 reads of a hung archive would block all others.
- **The server decodes requests itself,** because gRPC reports every error of a codec as `INTERNAL`. The same pass finds unknown fields and invalid UTF-8.

## Point reads that bypassed the meter

2,000 concurrent REST reads of a compressible entry of 2 MB grew a node by up to 3,112 MiB. An allocation profile showed that
nearly every refused read had copied the entry first. The pools and the JSON encoder were suspected, wrongly. `Chain.Get` metered
only the references of a block with a source, and nothing if a pooled reader held the block. With the first corrected alone, five
of eight runs still exceeded 1,472 MiB, so both are needed. The peak is amplified because GOGC is recomputed only every 2 s: a
value chosen for 97 MB of live heap was applied to 663 MB. That is unchanged.
