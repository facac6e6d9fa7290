// Package console serves the read-only web console: static files, with no build step, that call the
// REST API with the token that the user enters.
//
// In this directory, "npm ci && npm run check" runs the type checker and the linter, and "go test" drives Chromium by
// keyboard at the width of a phone.
package console

import (
	"embed"
	"io/fs"
	"net/http"
)

// Path is the URL path under which the console is served.
const Path = "/console/"

// contentSecurityPolicy allows only the console's own files, because the page shows text that other
// companies wrote, next to a token.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; " +
	"img-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

//go:embed static
var embeddedFiles embed.FS

// NewHandler returns the handler of GET Path.
func NewHandler() http.Handler {
	files, _ := fs.Sub(embeddedFiles, "static") // Sub fails only for an invalid name.
	fileServer := http.StripPrefix(Path, http.FileServerFS(files))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("Cache-Control", "no-cache")
		fileServer.ServeHTTP(writer, request)
	})
}
