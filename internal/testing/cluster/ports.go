package cluster

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"strconv"

	"github.com/nerova-freight/ledger/internal/founding"
)

const (
	loopbackHost = "127.0.0.1"
	// lowestPort lies above the common service ports, and above those that browsers refuse (the highest is 10080).
	lowestPort          = 10100
	maxPortAttemptCount = 200
)

// getPortRange returns the largest range that the kernel does not use for outgoing connections. An outgoing connection
// could otherwise take the port of a node that is down, and the node could not restart.
func getPortRange() (low, high int) {
	ephemeralLow, ephemeralHigh := 32768, math.MaxUint16 // covers the defaults of Linux, macOS and the BSDs
	if text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		_, _ = fmt.Sscan(string(text), &ephemeralLow, &ephemeralHigh) // the defaults stay on failure
	}
	below, above := ephemeralLow-lowestPort, math.MaxUint16-ephemeralHigh
	switch {
	case max(below, above) < 2*MaxCompanyCount*MaxNodeCount*founding.PortCount:
		return lowestPort, math.MaxUint16 // nearly all ports are ephemeral
	case below >= above:
		return lowestPort, ephemeralLow - 1
	default:
		return ephemeralHigh + 1, math.MaxUint16
	}
}

// reservePorts returns the first of count consecutive free ports. count is a multiple of founding.PortCount.
//
// A TCP port is free until its node starts and whenever the node is down, so another cluster could choose it. The
// cluster therefore holds the UDP port with the number of each node's first port, until Delete or the process's exit.
func (c *Cluster) reservePorts(count int) (int, error) {
	low, high := getPortRange()
	for range maxPortAttemptCount {
		first := low + rand.IntN((high-low+1-count)/founding.PortCount)*founding.PortCount
		if c.overlapsNode(first, count) {
			continue
		}
		reservations, err := tryReservePorts(first, count)
		if err == nil {
			c.portReservations = append(c.portReservations, reservations...)
			return first, nil
		}
		closeAll(reservations)
	}
	return 0, fmt.Errorf("found no %d consecutive free ports between %d and %d", count, low, high)
}

func (c *Cluster) overlapsNode(first, count int) bool {
	for _, company := range c.Companies {
		for _, node := range company.Files.Nodes {
			if node.Port < first+count && first < node.Port+founding.PortCount {
				return true
			}
		}
	}
	return false
}

func tryReservePorts(first, count int) (reservations []io.Closer, err error) {
	for offset := range count {
		address := net.JoinHostPort(loopbackHost, strconv.Itoa(first+offset))
		if offset%founding.PortCount == 0 {
			reservation, err := net.ListenPacket("udp", address)
			if err != nil {
				return reservations, err
			}
			reservations = append(reservations, reservation)
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return reservations, err
		}
		_ = listener.Close()
	}
	return reservations, nil
}

func closeAll(reservations []io.Closer) {
	for _, reservation := range reservations {
		_ = reservation.Close()
	}
}
