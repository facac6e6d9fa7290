# Compressing a private value once

## Problem

At 440,000 writes a second the 45 nodes wrote 626 MB/s to a disk that is rated for 580 MB/s to new files. The leader
compressed each log entry with S2, and each of five nodes compressed the same values again for its private chain.
