package server_test

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/server"
	"tessel/internal/transport/memnet"
)

func newConfig() server.Config {
	return server.Config{
		DataDir: "/data", Listen: "node:1", Join: []string{"node:1", "other:1"}, IsInsecure: true,
		MemoryLimit: server.MinMemoryLimit, FS: vfs.NewMem(), Network: memnet.New().Host("node"), Logger: slog.New(slog.DiscardHandler),
	}
}

func TestInvalidConfigIsRefused(t *testing.T) {
	for expected, change := range map[string]func(*server.Config){
		"needs a data directory":        func(config *server.Config) { config.DataDir = "" },
		"host:port":                     func(config *server.Config) { config.Join = []string{"other"} },
		"set the address to advertise":  func(config *server.Config) { config.Listen = "0.0.0.0:1" },
		"must include this meta node's": func(config *server.Config) { config.Advertise = "node:2" },
		"node:1 is not a loopback":      func(config *server.Config) { config.IsInsecure = false },
		"the memory limit is 1 bytes":   func(config *server.Config) { config.MemoryLimit = 1 },
		"the region size is 1 bytes":    func(config *server.Config) { config.RegionSize = 1 },
		"the retention is 1s":           func(config *server.Config) { config.Retention = time.Second },
	} {
		config := newConfig()
		change(&config)
		require.ErrorContains(t, server.RunMeta(t.Context(), config), expected)
	}
}

func TestNodeWaitsForOthersAndKeepsItsRole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newConfig()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, server.RunMeta(ctx, config))
		require.Error(t, ctx.Err())
		require.ErrorContains(t, server.RunStore(t.Context(), config), "belongs to a meta node")
	})
}
