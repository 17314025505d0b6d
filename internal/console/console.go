// Package console serves a gateway's read-only web page: nodes, a heat map of the key space with its
// splits, merges and moves, the latency of statements, the oldest locks and the lag of followers.
//
// It works only while a page is open, and calls no store. A refresh makes up to four calls to the meta
// leader, which has the stores' samples from their heartbeats, and walks the gateway's own routing
// table. All viewers share that work, and the size of a response does not grow with the cluster.
//
// The page shows keys, so only an administrator may reach it. It inserts all data as text nodes.
package console

import (
	"embed"
	"encoding/json"
	"net/http"

	"tessel/internal/sql/session/system"
)

//go:embed static
var staticFiles embed.FS

// Config configures Register.
type Config struct {
	system.Cluster
	GatewayName, Version string
}

// Register adds the console's paths to handlers, which must authenticate its requests.
func Register(handlers *http.ServeMux, config Config) {
	sampler := &sampler{Config: config}
	handle := func(pattern string, handler http.HandlerFunc) {
		handlers.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			header := response.Header()
			header.Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'")
			header.Set("X-Content-Type-Options", "nosniff")
			header.Set("Cache-Control", "no-store")
			handler(response, request)
		})
	}
	handle("GET /{$}", func(response http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(response, request, staticFiles, "static/index.html")
	})
	handle("GET /static/{file}", http.FileServerFS(staticFiles).ServeHTTP)
	handle("GET /overview.json", sampler.serveOverview)
}

func (s *sampler) serveOverview(response http.ResponseWriter, request *http.Request) {
	selected, err := parseSelection(request.URL.Query())
	if err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	current, err := s.getSample(request.Context())
	if err != nil {
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
		return
	}
	described := current.describe(selected)
	described.GatewayName, described.Version = s.GatewayName, s.Version
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(described) // It fails only if the client has gone.
}
