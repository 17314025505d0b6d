package exec

import (
	"context"

	"tessel/internal/keys"
)

// Exchanger lets stores retain the inputs of stages and run the stages, so that large
// intermediate results do not pass through the gateway.
type Exchanger interface {
	OpenExchange() Exchange
}

// Exchange is the distributed state of one stage and of the stages below it. It must be closed.
//
// Scatter and RunStage pass pages to deliver, one call at a time. A store may retain the rows of a
// page instead, and Outputs then stands for them. If they are lost, a later RunStage that reads them
// produces them again, and calls the same deliver. So the delivered pages and the outputs always
// hold each row exactly once.
type Exchange interface {
	// ListRegionStarts returns, in order, the keys inside the sorted spans at which regions are thought to start.
	ListRegionStarts(spans []keys.Span) []keys.Key
	// Scatter is TableReader.Gather for a fragment that partitions its output.
	Scatter(ctx context.Context, request *GatherRequest, deliver func(page []byte) error) (Outputs, error)
	// RunStage has each partition of the inputs processed by exactly one Task.
	RunStage(ctx context.Context, request *StageRequest, deliver func(page []byte) error) (Outputs, error)
	// Close drops all outputs. It works after ctx has ended.
	Close(ctx context.Context)
}

// Outputs is results of Fragment.FinishOrRetain that stores hold.
type Outputs interface {
	// Size returns the bytes of the retained rows, which may be 0.
	Size() int64
}

// StageRequest is one execution of a Stage node.
type StageRequest struct {
	// Fragment is the argument of PrepareTask.
	Fragment []byte
	// Inputs has one element per Exchange node, in the order of Task.AddInput.
	Inputs []StageInput
	// IsByRange tells whether the partitions are key ranges or hashes.
	IsByRange bool
	// IsRepeatable is false if lost outputs must fail the query; see plan.Node.IsRepeatable.
	IsRepeatable bool
	// DeliverFetched is nil if the output is the input of another stage. Otherwise no rows may
	// stay retained: it calls fetch, and delivers the page and the chunks only if that succeeds.
	DeliverFetched func(page []byte, fetch func(add func(chunks []byte) error) error) error
	// Annotate adds a line to the node in EXPLAIN ANALYZE, and is nil otherwise.
	Annotate func(line string)
}

// StageInput is the rows of an Exchange node.
type StageInput struct {
	// Delivered has the rows that are at the gateway, all partitioned.
	Delivered *PartitionSet
	Outputs   []Outputs
}
