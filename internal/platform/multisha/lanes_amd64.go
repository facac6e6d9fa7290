//go:build !purego

package multisha

import "golang.org/x/sys/cpu"

var hasVectorSupport = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW

// hashLanes sets each digest of pass to the hash of that lane's padded blocks in data. It reads
// blockCounts[0] blocks at every offset.
//
//go:noescape
func hashLanes(pass *lanes, data *byte)
