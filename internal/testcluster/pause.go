package testcluster

import "sync"

// gate blocks its callers while it is closed. The zero value is open.
type gate struct {
	mutex sync.Mutex
	// opened is nil while the gate is open.
	opened chan struct{}
}

func (g *gate) close() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.opened == nil {
		g.opened = make(chan struct{})
	}
}

func (g *gate) open() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.opened != nil {
		close(g.opened)
		g.opened = nil
	}
}

func (g *gate) waitUntilOpen() {
	g.mutex.Lock()
	opened := g.opened
	g.mutex.Unlock()
	if opened != nil {
		<-opened
	}
}

// StallDisk blocks the node's syncs until Resume.
func (c *Cluster) StallDisk(name string) { c.getNode(name).syncGate.close() }

// Pause holds back the node's messages until Network.Heal, and its syncs and ticks until Resume. Like
// a stopped process, and unlike an isolated one, it then still trusts its peers and its leaderships.
// Other timers of the node keep running.
func (c *Cluster) Pause(name string) {
	c.Isolate(name)
	c.StallDisk(name)
	c.getNode(name).tickGate.close()
}

// Resume ends StallDisk, and lets a paused node tick again.
func (c *Cluster) Resume(name string) {
	resumed := c.getNode(name)
	resumed.syncGate.open()
	resumed.tickGate.open()
}
