// Package release identifies the running program.
package release

import (
	"fmt"
	"runtime/debug"
	"sync"
)

// name is the release that the first section of CHANGELOG.md describes. It ends in "-dev" until that is released.
const name = "v0.6.0-dev"

// GetVersion returns the release, with the commit if the Go toolchain has recorded it, as in "v0.4.0+1a2b3c4".
var GetVersion = sync.OnceValue(func() string {
	if info, hasInfo := debug.ReadBuildInfo(); hasInfo {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("%s+%.7s", name, setting.Value)
			}
		}
	}
	return name
})
