//go:build !race

package virtualtime

func serializeTimers() (restore func()) { return func() {} }
