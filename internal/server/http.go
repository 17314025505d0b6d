package server

import (
	"context"
	"crypto/subtle"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/url"
	"time"

	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tessel/internal/credentials"
)

const (
	httpReadTimeout = 10 * time.Second
	httpIdleTimeout = 2 * time.Minute
)

// serveHTTP serves the HTTP port. With credentials it uses TLS, except on loopback.
func (n *node) serveHTTP(ctx context.Context) error {
	listener, err := n.listen(n.config.getClientNetwork(), n.config.HTTPListen)
	if err != nil {
		return err
	}
	if n.config.Credentials != nil && !isLoopback(n.config.HTTPListen) {
		listener = tls.NewListener(listener, n.config.Credentials.NewServerTLSConfig())
	}
	server := &http.Server{
		Handler: n.newHTTPHandler(), ReadHeaderTimeout: httpReadTimeout, IdleTimeout: httpIdleTimeout,
		ErrorLog: slog.NewLogLogger(n.config.Logger.Handler(), slog.LevelDebug),
	}
	n.tasks.Go(func() error {
		if err := server.Serve(listener); ctx.Err() == nil {
			return fmt.Errorf("serve HTTP: %w", err)
		}
		return nil
	})
	n.tasks.Go(func() error {
		<-ctx.Done()
		return server.Close()
	})
	return nil
}

// newHTTPHandler requires the administrator's password for every path that it does not list.
func (n *node) newHTTPHandler() http.Handler {
	n.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	n.adminHandlers.HandleFunc("GET /debug/pprof/", pprof.Index)
	n.adminHandlers.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	n.adminHandlers.HandleFunc("GET /debug/pprof/trace", pprof.Trace)

	handlers := http.NewServeMux()
	handlers.HandleFunc("GET /health", func(http.ResponseWriter, *http.Request) {})
	handlers.HandleFunc("GET /ready", func(response http.ResponseWriter, _ *http.Request) {
		if err := n.checkReadiness(); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
		}
	})
	metrics := promhttp.HandlerFor(n.registry, promhttp.HandlerOpts{})
	handlers.Handle("GET /metrics", n.requireUser(metrics, credentials.HTTPAdminUser, credentials.HTTPMetricsUser))
	handlers.Handle("/", n.requireUser(&n.adminHandlers, credentials.HTTPAdminUser))
	return handlers
}

// requireUser passes a request to handler only with the password of one of users, if the node has credentials.
func (n *node) requireUser(handler http.Handler, users ...string) http.Handler {
	secrets := n.config.Credentials
	if secrets == nil && isLoopback(n.config.HTTPListen) {
		return requireLoopbackHost(handler)
	} else if secrets == nil {
		return handler
	}
	passwords := map[string]string{credentials.HTTPAdminUser: secrets.HTTPAdminPassword, credentials.HTTPMetricsUser: secrets.HTTPMetricsPassword}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		user, password, _ := request.BasicAuth()
		for _, allowed := range users {
			if user == allowed && subtle.ConstantTimeCompare([]byte(password), []byte(passwords[allowed])) == 1 {
				handler.ServeHTTP(response, request)
				return
			}
		}
		response.Header().Set("WWW-Authenticate", `Basic realm="Tessel"`)
		http.Error(response, fmt.Sprintf("this path needs the password of a user in %v", users), http.StatusUnauthorized)
	})
}

// requireLoopbackHost keeps a web site whose name resolves to a loopback address from reading a node without passwords.
func requireLoopbackHost(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if host := (&url.URL{Host: request.Host}).Hostname(); !isLoopback(net.JoinHostPort(host, "")) {
			http.Error(response, "a node without credentials serves this path only as localhost or a loopback address", http.StatusForbidden)
			return
		}
		handler.ServeHTTP(response, request)
	})
}
