package meta

import (
	"context"
	"sync"
	"time"
)

const (
	heartbeatBatchDelay = 100 * time.Millisecond
	// heartbeatBatchSize keeps the nodes, which fall into step with their batch, from all sending at once.
	heartbeatBatchSize = 32
)

// heartbeatGate releases heartbeats in batches, so that they share a Raft round and its fsyncs.
type heartbeatGate struct {
	mutex sync.Mutex
	// batch ends when the waitingCount heartbeats are released.
	batch        context.Context
	release      context.CancelFunc
	waitingCount int
}

func (g *heartbeatGate) wait(ctx context.Context) {
	select {
	case <-g.joinBatch().Done():
	case <-ctx.Done():
	}
}

func (g *heartbeatGate) joinBatch() context.Context {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.batch == nil || g.batch.Err() != nil {
		g.batch, g.release = context.WithTimeout(context.Background(), heartbeatBatchDelay)
		g.waitingCount = 0
	}
	if g.waitingCount++; g.waitingCount == heartbeatBatchSize {
		g.release()
	}
	return g.batch
}
