// Package release identifies the running program.
package release

import (
	"runtime/debug"
	"sync"
)

// GetVersion returns the module version that the Go toolchain stamped into the binary, or "(devel)".
var GetVersion = sync.OnceValue(func() string {
	if info, hasInfo := debug.ReadBuildInfo(); hasInfo && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
})
