package metaclient

import (
	"errors"
	"strings"
	"time"
)

// waitPrefix identifies the errors of NewWaitError, because the transport carries only an error's message.
const waitPrefix = "recovery is blocked: "

// NewWaitError returns the error of a meta node whose group cannot serve before an unreachable node returns or is abandoned.
func NewWaitError(reason string) error { return errors.New(waitPrefix + reason) }

type waitReport struct {
	reason string
	time   time.Time
}

// recordWait does nothing unless err comes from NewWaitError.
func (c *Client) recordWait(err error) {
	if _, reason, isWait := strings.Cut(err.Error(), waitPrefix); isWait {
		c.lastWait.Store(&waitReport{reason: reason, time: time.Now()})
	}
}

// describeOutage prefers a wait reason from after startTime to lastErr. During an outage the attempts go to each
// meta node in turn, and not all of them know the reason.
func (c *Client) describeOutage(startTime time.Time, lastErr error) string {
	if wait := c.lastWait.Load(); wait != nil && !wait.time.Before(startTime) {
		return wait.reason
	}
	return lastErr.Error()
}
