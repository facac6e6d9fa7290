# Executing a block at a time

## Problem

Every node executes every handoff. That took 3.2 µs against a floor of 0.8, and twice as long if the event time had milliseconds.
A payload was parsed three times. Each transfer looked up an absent allowance row, without a prefetch. A live report's row was read
twice, and from the disk one at a time.
