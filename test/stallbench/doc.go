// Package stallbench measures what an overload, a reboot of all nodes and many watches cost the writes. Run each
// benchmark with -benchtime 1x.
package stallbench
