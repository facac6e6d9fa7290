package monitor

import (
	"net/http"
	"net/http/pprof"
)

// ProfilePath is the prefix of the Go runtime's profiles.
const ProfilePath = "/debug/pprof/"

// NewProfileHandler returns the handler of ProfilePath.
func NewProfileHandler() http.Handler {
	routes := http.NewServeMux()
	routes.HandleFunc(ProfilePath, pprof.Index)
	routes.HandleFunc(ProfilePath+"profile", pprof.Profile)
	routes.HandleFunc(ProfilePath+"symbol", pprof.Symbol)
	routes.HandleFunc(ProfilePath+"trace", pprof.Trace)
	return routes
}
