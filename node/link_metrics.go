package node

import (
	"slices"

	"github.com/nerova-freight/ledger/internal/frontend/monitor"
	"github.com/nerova-freight/ledger/internal/network/link"
)

func (n *node) collectLinkMetrics(sink monitor.Sink) {
	reachable := n.link.ListReachableCompanies()
	for _, member := range n.service.GetProgress().Keyring.Config.ListAllMembers() {
		if member.Name == n.Config.Company {
			continue
		}
		peerSink := sink.WithLabel("peer", member.Name)
		peerSink.AddFlag("link_reachable", "Whether some node of a company answers this node's probes.",
			slices.Contains(reachable, member.Name))
		if status := n.link.GetStatus(member.Name); status.ConnectionCount > 0 {
			collectConnectionCount(peerSink, status)
			collectSessionMetrics(peerSink, status)
		} else if n.agent.Load() == nil && n.link.HasStandby(member.Name) {
			collectConnectionCount(peerSink, link.Status{ConnectionCount: 1})
		}
	}
}

func collectConnectionCount(sink monitor.Sink, status link.Status) {
	sink.WithLabel("congestion_control", status.CongestionControl).
		AddGauge("link_connections", "TCP connections to a company's leader.", float64(status.ConnectionCount))
}

func collectSessionMetrics(sink monitor.Sink, status link.Status) {
	sink.AddGauge("link_min_round_trip_seconds", "Least recent round trip to a company.", status.MinRoundTrip.Seconds())
	for class, counts := range status.Classes {
		classSink := sink.WithLabel("class", link.Class(class).String())
		classSink.AddCounter("link_sent_bytes_total", "Message bytes sent to a company.", counts.SentBytes)
		classSink.AddCounter("link_copied_bytes_total", "Message bytes sent a second time.", counts.CopiedBytes)
		classSink.AddCounter("link_received_bytes_total", "Message bytes from a company.", counts.ReceivedBytes)
		classSink.AddGauge("link_backlog_bytes", "Message bytes that are queued or not acknowledged yet.",
			float64(counts.GetUnacknowledgedBytes()))
	}
}
