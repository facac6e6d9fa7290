// Package operations tests the operator's commands on real node processes, under load. It holds only tests.
package operations
