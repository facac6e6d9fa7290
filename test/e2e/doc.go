// Package e2e tests whole consortiums of real node processes, under load and
// faults, on all four combinations of engines.
//
// The default clusters are small. Flags select other sizes, rates and engines:
//
//	go test ./test/e2e -timeout 1h -args -companies 9 -nodes 5 -rate 44000 -engines raft/pbft
package e2e
