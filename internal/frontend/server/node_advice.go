package server

import (
	"net/http"
	"slices"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

// describeNodes returns a frame with the fields by which a client chooses its node.
func (a *ledgerAPI) describeNodes() *nerovav1.MultiplexResponse {
	options := &a.options
	frame := &nerovav1.MultiplexResponse{Node: options.NodeName, Leader: options.GetLeader()}
	if options.ListSlowNodes != nil {
		frame.SlowNodes = options.ListSlowNodes()
	}
	frame.LeaderHasCapacity = frame.Leader != "" && options.HasLeaderCapacity != nil && options.HasLeaderCapacity() &&
		!slices.Contains(frame.SlowNodes, frame.Leader)
	return frame
}

// addNodeHeaders gives REST clients the result of describeNodes.
func (a *ledgerAPI) addNodeHeaders(handler http.Handler) http.Handler {
	if a.options.HasLeaderCapacity == nil {
		return handler
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		frame := a.describeNodes()
		avoided := frame.SlowNodes
		if frame.LeaderHasCapacity {
			writer.Header().Set(nerovav1.PreferredNodeHeader, frame.Leader)
		} else if frame.Leader == frame.Node && !slices.Contains(avoided, frame.Leader) {
			avoided = append(slices.Clip(avoided), frame.Leader)
		}
		if len(avoided) > 0 {
			writer.Header().Set(nerovav1.AvoidedNodesHeader, strings.Join(avoided, ","))
		}
		handler.ServeHTTP(writer, request)
	})
}

// CountConnections returns the number of the clients' open connections.
func (s *Server) CountConnections() int { return len(s.connections.slots) }
