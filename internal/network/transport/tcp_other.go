//go:build !linux

package transport

import "errors"

func readTCPState(uintptr) (state tcpState, isKnown bool) { return tcpState{}, false }

func setCongestionControl(uintptr, string) error { return errors.ErrUnsupported }

func getCongestionControl(uintptr) string { return "" }
