package testcluster

import (
	"context"
	"fmt"
	"slices"

	"tessel/internal/server"
)

// RestartExpectingFailure is Restart for a run that may fail. The channel receives the run's error, or nil once it is stopped.
func (c *Cluster) RestartExpectingFailure(name string) <-chan error {
	started, result := c.getNode(name), make(chan error, 1)
	c.Stop(name)
	run, hasStarted := started.run, make(chan struct{})
	started.run = func(ctx context.Context, config server.Config) error {
		close(hasStarted)
		result <- run(ctx, config)
		return nil
	}
	c.Restart(name)
	<-hasStarted
	started.run = run
	return result
}

// EditConfig changes the configuration of the node's later runs.
func (c *Cluster) EditConfig(name string, edit func(*server.Config)) { edit(&c.getNode(name).config) }

// SetMetaAddresses sets the addresses to join, for the later runs of all nodes and for new clients.
func (c *Cluster) SetMetaAddresses(addresses []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.metaAddresses = slices.Clone(addresses)
	for _, edited := range c.nodes {
		edited.config.Join = c.metaAddresses
	}
}

// ListMetaAddresses returns the addresses that the first metaCount meta nodes have by default.
func ListMetaAddresses(metaCount int) (addresses []string) {
	for i := range metaCount {
		addresses = append(addresses, fmt.Sprintf("meta-%d%s", i+1, nodePort))
	}
	return addresses
}

// AddMeta starts one more meta node, whose address SetMetaAddresses must have listed, and returns its name.
func (c *Cluster) AddMeta() string { return c.addNode("meta", server.RunMeta) }
