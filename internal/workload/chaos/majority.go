package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"tessel/internal/localcluster"
)

const (
	probeTimeout = 2 * time.Second
	// maxProbeCount allows for regions that have a majority, but wait for another region's merge or locks.
	maxProbeCount = 5
	pointProbeSQL = "SELECT counter FROM history_rows WHERE id = $1"
)

// listedRegion is a region of history_rows with three replicas.
type listedRegion struct {
	FirstID      int64
	ReplicaNodes []string
}

func listRegions(ctx context.Context, conn *pgx.Conn) ([]listedRegion, error) {
	// CollectRows returns the error of Query.
	rows, _ := conn.Query(ctx, `SELECT btrim(start_key, '()')::bigint, replica_nodes FROM tessel.regions
		WHERE table_name = 'history_rows' AND start_key LIKE '(%)' AND cardinality(replica_nodes) = 3`)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[listedRegion])
}

func (l listedRegion) probe(ctx context.Context, conn *pgx.Conn, sql string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*probeTimeout)
	defer cancel()
	_, err := conn.Exec(ctx, sql, l.FirstID)
	return err
}

// loseMajority kills two replicas of a region. A query of it must then fail with an error that
// names a key range, within its timeout, while regions with a majority answer. That holds even if
// the catalog loses its majority too, unless a schema change is in flight.
func (r *runner) loseMajority(ctx context.Context) error {
	return r.workload.WithoutSchemaChanges(ctx, func() error { return r.killMajorityAndProbe(ctx) })
}

func (r *runner) killMajorityAndProbe(ctx context.Context) error {
	return r.withConnection(ctx, func(conn *pgx.Conn) error {
		if _, err := conn.Exec(ctx, fmt.Sprintf("SET statement_timeout = %d", probeTimeout.Milliseconds())); err != nil {
			return err
		}
		regions, err := listRegions(ctx, conn)
		if err != nil {
			return err
		} else if len(regions) == 0 {
			return fmt.Errorf("%w: no region has three replicas and a start key", errNotApplicable)
		}
		killed := drawElement(r, regions...).ReplicaNodes[:2]
		for _, node := range r.listNodes(localcluster.RoleStore) {
			if slices.Contains(killed, node.Name) {
				r.markTarget("lose-majority", node)
				err = errors.Join(err, r.killNode(node))
			}
		}
		if err := errors.Join(err, r.holdFault(ctx)); err != nil {
			return err
		}
		return checkAvailability(ctx, conn, killed, drawElement(r, pointProbeSQL,
			"SELECT count(*) FROM history_rows WHERE id >= $1",
			"SELECT id FROM history_rows WHERE id >= $1 ORDER BY id LIMIT 10",
			"UPDATE history_rows SET counter = counter + 0 WHERE id = $1"))
	})
}

func checkAvailability(ctx context.Context, conn *pgx.Conn, killed []string, sql string) error {
	regions, err := listRegions(ctx, conn)
	if err != nil {
		return fmt.Errorf("list the regions without %v: %w", killed, err)
	}
	hasNoMajority := func(region listedRegion) bool {
		return slices.Contains(region.ReplicaNodes, killed[0]) && slices.Contains(region.ReplicaNodes, killed[1])
	}
	if index := slices.IndexFunc(regions, hasNoMajority); index >= 0 {
		err = regions[index].probe(ctx, conn, sql)
	}
	if err == nil {
		return fmt.Errorf("%w: the region has moved", errNotApplicable)
	}
	if serverError, ok := errors.AsType[*pgconn.PgError](err); !ok || !strings.Contains(serverError.Message+serverError.Detail, "key range") {
		return fmt.Errorf("%s, in a region without a majority, gave an error that names no key range: %w", sql, err)
	}
	err = nil
	regions = slices.DeleteFunc(regions, hasNoMajority)
	for index := 0; index < len(regions); index += 1 + len(regions)/maxProbeCount {
		if err = regions[index].probe(ctx, conn, pointProbeSQL); err == nil {
			return nil
		}
	}
	if err != nil {
		return fmt.Errorf("no region with a majority answers: %w", err)
	}
	return nil
}
