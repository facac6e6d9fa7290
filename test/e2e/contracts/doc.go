// Package contracts tests faulty and mismatched custom contracts on real processes.
package contracts
