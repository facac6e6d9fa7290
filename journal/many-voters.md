# Pacing many voters

## Problem

With 31 voters on three continents, each company sent 7 MB/s in 13,000 packets over 750 connections, for 0.35 MB/s of batches. On one machine, 64 voters needed 5 to 8 s for a handoff, and 100 timed out.
Each batch makes every voter acknowledge it to all others, and each slot costs every voter three messages to all others and 2(n - f) signature checks, whatever they hold.

`go test ./internal/agent -run - -bench ThirtyOneVoters -benchtime 1x` runs real agents in virtual time, with uneven origins and commits of 4 ms. It adds the links' second copies and 100 bytes of headers for each packet.
It has no packet loss and no limit on processor time. Its runs repeat exactly.

## Choice

Batches of one origin, and slots, are at least n² / 20 ms apart, up to 250 ms. That keeps a voter's acknowledgements, which grow with n² for each round of batches, at a constant rate. Up to ten voters nothing is paced.
An idle origin or proposer still does not wait. The interval is added to the proposer's limits.
