// Package faultinject makes a node's network, disk and clock fail as a file tells it to, without
// any privilege. Only a node that was started with the hidden flag --fault-file uses it, which only
// chaos runs should set; see journal/design-review.md.
//
// Network faults act on the connections that the node has dialed. To drop the packets from A to B,
// A stops writing to the connections that it dialed to B, and B stops reading from those that it
// dialed to A. As with TCP, the bytes arrive late if the link returns before the connection is closed.
package faultinject

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"

	"github.com/google/renameio/v2"
)

// triggeredSuffix names the file that a node creates, next to its fault file, when its Trigger fires.
const triggeredSuffix = ".triggered"

// Link describes the faults between the node and one address.
type Link struct {
	IsSendBlocked, IsReceiveBlocked bool
	// SendDelay precedes each write.
	SendDelay time.Duration
}

// CommitStep is a message of the commit protocol.
type CommitStep string

// The steps of a commit, in order.
const (
	StepPrewrite CommitStep = "prewrite"
	StepCommit   CommitStep = "commit"
	StepResolve  CommitStep = "resolve"
)

// Trigger makes a gateway send a signal to itself, once, at the next message of a step.
type Trigger struct {
	// ID is not 0, and differs from that of the node's previous trigger.
	ID          uint64
	Step        CommitStep
	IsAfterSend bool
	Signal      syscall.Signal
}

// Faults is the content of a fault file. The zero value, and a missing file, inject nothing.
type Faults struct {
	// Links is indexed by the peer's address.
	Links map[string]Link
	// IsDiskStalled blocks all writes, and IsDiskFull fails those that need space.
	IsDiskStalled, IsDiskFull bool
	// SyncDelay precedes each sync.
	SyncDelay time.Duration
	// ClockOffset is added to the wall clock of the timestamp oracle.
	ClockOffset time.Duration
	// SegmentMemoryLimit, if not 0, is a low limit in bytes that moves column segments to files. A node reads it only at its start.
	SegmentMemoryLimit int64
	Trigger            Trigger
}

// Save replaces the fault file at path, and resets HasTriggered.
func (f Faults) Save(path string) error {
	content, err := json.Marshal(f)
	if err != nil {
		return err
	}
	// The new trigger may fire as soon as the file is written, so the removal comes first.
	return errors.Join(os.RemoveAll(path+triggeredSuffix), renameio.WriteFile(path, content, 0o600))
}

// HasTriggered reports whether the trigger of the fault file at path has fired.
func HasTriggered(path string) bool {
	_, err := os.Stat(path + triggeredSuffix)
	return err == nil
}

func readFaults(path string) (*Faults, error) {
	faults := new(Faults)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return faults, nil
	} else if err == nil {
		err = json.Unmarshal(content, faults)
	}
	if err != nil {
		return nil, fmt.Errorf("read the fault file %s: %w", path, err)
	}
	return faults, nil
}
