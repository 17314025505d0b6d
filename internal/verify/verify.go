// Package verify compares the replicas of each region with each other, segments with rows, and indexes with their tables.
//
// Each voter returns the checksum of its rows at one timestamp. If two differ, no rule can tell which is right: two replicas
// that have lost an insert have the same records as two that have applied a deletion which the third has lost. So the region
// becomes disputed. It then serves no rows, keeps its bounds and replicas, and waits for an operator to name the source.
// The repair quarantines each replica that differs from that one, removes it, and copies the region again. Before the region
// serves, the repair compares the indexes of its tables with their rows, and disables those that differ.
//
// A segment is derived from its store's rows, so the store drops a bad one as soon as it finds it, and builds it again.
package verify

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sql/catalog"
	"tessel/internal/txn"
)

const (
	// replicaCount is the number of voters of a fully replicated region.
	replicaCount = 3
	// maxRoundCount bounds the rounds of verification, each of which follows the repairs of the previous one.
	maxRoundCount = 8
	// pollInterval separates the look-ups of a route that is about to change.
	pollInterval = 100 * time.Millisecond
)

// Job is one verification of all rows, indexes and system tables.
type Job struct {
	Meta         *metaclient.Client
	Router       *routing.Router
	Transactions *txn.Client
	Catalog      *catalog.Catalog
	// Repairs permits Run to replace quarantined replicas, and to verify the regions with bad segments again.
	Repairs bool
	// ReportProgress is called concurrently, and must not block.
	ReportProgress func(text string)
	// ReportFinding is called for each problem and each repair, on the goroutine of Run.
	ReportFinding func(text string)
}

// verifier is a Job with one version of the catalog.
type verifier struct {
	Job
	// The hold of reader keeps the tables of image that are dropped meanwhile.
	reader *txn.Transaction
	image  *catalog.Image
	// liveSpans has the sorted spans of the tables that exist. Replicas delete those of dropped ones at different times.
	liveSpans []keys.Span
	// snapshotTimestamps has those of the named snapshots.
	snapshotTimestamps []uint64
}

// newVerifier returns a verifier whose reader the caller must close.
func (j Job) newVerifier(ctx context.Context) (*verifier, error) {
	snapshotTimestamps, err := j.Meta.ListSnapshotTimestamps(ctx)
	if err != nil {
		return nil, err
	}
	reader, err := j.Transactions.Begin(ctx)
	if err != nil {
		return nil, err
	}
	image, err := j.Catalog.ReadImage(ctx, reader)
	if err != nil {
		reader.Close()
		return nil, err
	}
	image.RemovePendingIndexes()
	liveSpans := append([]keys.Span{keys.CatalogSpan()}, image.ListSpans()...)
	return &verifier{Job: j, reader: reader, image: image, liveSpans: liveSpans, snapshotTimestamps: snapshotTimestamps}, nil
}

// refreshRoutes passes meta's routes of spans to the router.
func (v *verifier) refreshRoutes(ctx context.Context, spans ...keys.Span) ([]*protocol.RegionStatus, error) {
	regions, err := v.Meta.ListRegions(ctx, spans...)
	for _, status := range regions {
		v.Router.UpdateRoutes([]*protocol.RegionRoute{status.Route})
	}
	return regions, err
}

// Run returns a summary, or an error if a problem remains.
func (j Job) Run(ctx context.Context) (summary string, err error) {
	v, err := j.newVerifier(ctx)
	if err != nil {
		return "", err
	}
	defer v.reader.Close()
	var indexes indexReport
	var comparison errgroup.Group
	indexCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	comparison.Go(func() (err error) {
		indexes, err = j.compareIndexes(indexCtx, v.image.Relations, v.reader.ReadTS())
		return err
	})
	// The comparison of the indexes has read any one replica, so it counts only if they agree.
	if summary, err = v.compareReplicas(ctx); err != nil {
		cancel()
	}
	if err := cmp.Or(err, comparison.Wait()); err != nil {
		return "", err
	}
	if err := cmp.Or(v.disableIndexes(ctx, indexes.problems), indexes.newError()); err != nil {
		return "", err
	}
	return fmt.Sprintf("%s, and %d indexes match their tables", summary, indexes.indexCount), nil
}

func (v *verifier) compareReplicas(ctx context.Context) (summary string, err error) {
	pending := []keys.Span{keys.FullSpan()}
	for roundCount := 1; ; roundCount++ {
		current := &round{verifier: v, findings: map[protocol.RegionID]finding{}}
		if err := current.verifySpans(ctx, pending); err != nil {
			if len(current.findings) > 0 && ctx.Err() == nil {
				_, _ = current.handleFindings(ctx, v.Repairs) // It reports each finding, and err says that the job is incomplete.
			}
			return "", err
		}
		if roundCount == 1 {
			summary = fmt.Sprintf("verified %d regions and %d segments: all copies agree", current.regionCount, current.segmentCount)
			if current.underReplicatedCount > 0 {
				v.ReportFinding(fmt.Sprintf("%d regions have fewer than %d replicas to compare", current.underReplicatedCount, replicaCount))
			}
		}
		if len(current.findings) == 0 {
			if roundCount > 1 {
				summary += " after the repair"
			}
			return summary, nil
		}
		if pending, err = current.handleFindings(ctx, v.Repairs); err != nil {
			return "", err
		} else if roundCount == maxRoundCount {
			return "", newFindingsError(len(current.findings))
		}
	}
}
