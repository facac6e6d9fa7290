package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

func readTCPState(descriptor uintptr) (state tcpState, isKnown bool) {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.Snd_mss == 0 {
		return tcpState{}, false
	}
	inFlightCount := int(info.Unacked) - int(info.Sacked) - int(info.Lost) + int(info.Retrans)
	state.minRoundTrip = time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond
	state.segments.SentCount, state.segments.RetransmittedCount = info.Data_segs_out, info.Total_retrans
	if info.Notsent_bytes == 0 {
		state.freeBytes = (int(info.Snd_cwnd) - inFlightCount) * int(info.Snd_mss)
	}
	return state, true
}

func setCongestionControl(descriptor uintptr, name string) error {
	return unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
}

func getCongestionControl(descriptor uintptr) string {
	name, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION) // "" means unknown.
	return name
}
