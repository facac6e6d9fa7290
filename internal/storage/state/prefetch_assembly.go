//go:build amd64 || arm64

package state

import "unsafe"

// prefetchAddresses asks the CPU to cache addresses. Unlike a load, it does not wait for their data.
//
//go:noescape
func prefetchAddresses(addresses []unsafe.Pointer)
