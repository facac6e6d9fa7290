// Package age runs a scaled year on real nodes, and fails if a node's cost grows with its ledger's age. The tests of
// ten years on metadata are in internal/storage/lsm and internal/backup/continuous. See journal/age-test.md.
package age
