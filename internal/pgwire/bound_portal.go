package pgwire

import "github.com/jackc/pgx/v5/pgproto3"

// PostgreSQL plans a statement, and takes a query's snapshot, at Bind. The gateway leaves both to an Execute that follows directly.

// boundPortal describes a Bind message.
type boundPortal struct {
	name    string
	isQuery bool
	// responseOffset is the index of BindComplete in output.tail, unless isSent.
	responseOffset int
	isSent         bool
}

// finishBind precedes each message. Unless that leads to the execution of the portal of c.lastBind, it takes the snapshot of a query.
func (c *connection) finishBind(message pgproto3.FrontendMessage) {
	bound := c.lastBind
	if _, isDescribe := message.(*pgproto3.Describe); bound == nil || isDescribe {
		return
	}
	if execute, isExecute := message.(*pgproto3.Execute); isExecute && execute.Portal == bound.name {
		return
	}
	if c.lastBind = nil; !bound.isQuery || c.isSkipping || !c.runQueue(false) {
		return
	}
	c.reader.startWatching()
	if err := c.session.PinSnapshot(bound.name); err != nil {
		c.reportError(err)
	}
}

// takeBindResponseBytes returns the size of the unsent responses from that of the Bind directly before an Execute.
func (c *connection) takeBindResponseBytes() int {
	bound := c.lastBind
	if c.lastBind = nil; bound == nil || bound.isSent {
		return 0
	}
	return len(c.output.tail) - bound.responseOffset
}
