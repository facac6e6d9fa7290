// Package readbench measures record reads and lists through the SDK, REST and the command line.
package readbench
