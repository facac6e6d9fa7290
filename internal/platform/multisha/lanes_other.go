//go:build !amd64 || purego

package multisha

var hasVectorSupport = false

func hashLanes(*lanes, *byte) { panic("multisha: hashLanes requires AVX-512") }
