package metaclient

import "tessel/internal/protocol"

// GetAbandonmentLog returns a log with each abandonment that was recorded before the oracle allocated any timestamp
// that this client has returned. It is immutable, and nil if there is none.
func (c *Client) GetAbandonmentLog() *protocol.AbandonmentLog {
	return c.timestamps.abandonmentLog.Load()
}

// fetchAbandonmentLog takes the epoch that has come with some timestamps, and must succeed before those are used.
func (c *Client) fetchAbandonmentLog(epoch uint64) error {
	for known := c.GetAbandonmentLog(); known.GetLastEpoch() < epoch; known = c.GetAbandonmentLog() {
		log, err := Call(c.ctx, c, protocol.GetAbandonmentLog, &protocol.MetaAck{})
		if err != nil {
			return err
		} else if log.GetLastEpoch() < epoch {
			return ErrUnavailable // The meta group has lost state since, and gets it back from the nodes.
		}
		c.timestamps.abandonmentLog.CompareAndSwap(known, log)
	}
	return nil
}
