package chaos

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"tessel/internal/keys"
	"tessel/internal/localcluster"
	"tessel/internal/metaclient"
)

const (
	probeTimeout = 2 * time.Second
	// maxProbeCount allows for regions that have a majority, but wait for another region's merge or locks.
	maxProbeCount = 5
	pointProbeSQL = "SELECT counter FROM history_rows WHERE id = $1"
)

var keyRangePattern = regexp.MustCompile(`key range \[/(min|\d+)`)

// listedRegion is a region of history_rows with three replicas.
type listedRegion struct {
	FirstID      int64
	ReplicaNodes []string
}

func listRegions(ctx context.Context, conn *pgx.Conn) ([]listedRegion, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*probeTimeout)
	defer cancel()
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
// names a key range, within its timeout, while regions with a majority answer. Schema changes
// continue. If the catalog loses its majority during one, no gateway can know the schema, and any
// statement may fail within its timeout, with an error that names the catalog's key range.
func (r *runner) loseMajority(ctx context.Context) error {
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
		err = checkAvailability(ctx, conn, killed, drawElement(r, pointProbeSQL,
			"SELECT count(*) FROM history_rows WHERE id >= $1",
			"SELECT id FROM history_rows WHERE id >= $1 ORDER BY id LIMIT 10",
			"UPDATE history_rows SET counter = counter + 0 WHERE id = $1"))
		if tableID, isNamed := parseUnavailableTable(err); isNamed && tableID < keys.FirstUserTableID {
			r.logger.Info("the catalog is unavailable", "error", err)
			return r.requireLostMajority(ctx, keys.TableSpan(tableID), killed, err)
		}
		return err
	})
}

// parseUnavailableTable returns the table in which the key range that a server's error names begins.
func parseUnavailableTable(err error) (tableID keys.TableID, isNamed bool) {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	if !isServerError {
		return 0, false
	}
	match := keyRangePattern.FindStringSubmatch(serverError.Message + serverError.Detail)
	if match == nil {
		return 0, false
	}
	id, _ := strconv.ParseUint(match[1], 10, 32) // The first key, /min, counts as table 0.
	return keys.TableID(id), true
}

// requireLostMajority returns cause unless a region of span has a replica on each killed store. It asks
// meta, because tessel.regions needs the catalog.
func (r *runner) requireLostMajority(ctx context.Context, span keys.Span, killed []string, cause error) error {
	client, err := r.newTransportClient()
	if err != nil {
		return err
	}
	defer client.Close()
	var addresses []string
	for _, node := range r.listNodes(localcluster.RoleMeta) {
		addresses = append(addresses, node.Address)
	}
	meta := metaclient.New(client, addresses)
	defer meta.Close()
	status, statusErr := meta.GetClusterStatus(ctx)
	regions, regionsErr := meta.ListRegions(ctx, span)
	for _, region := range regions {
		var replicaNodes []string
		for _, listed := range status.GetNodes() {
			if region.Route.Region.FindReplica(listed.Node.ID()) != nil {
				replicaNodes = append(replicaNodes, listed.Node.Name)
			}
		}
		if includesBoth(replicaNodes, killed) {
			return nil
		}
	}
	return errors.Join(fmt.Errorf("a statement failed although the catalog has its majority: %w", cause), statusErr, regionsErr)
}

func includesBoth(replicaNodes, killed []string) bool {
	return slices.Contains(replicaNodes, killed[0]) && slices.Contains(replicaNodes, killed[1])
}

func checkAvailability(ctx context.Context, conn *pgx.Conn, killed []string, sql string) error {
	regions, err := listRegions(ctx, conn)
	if err != nil {
		return fmt.Errorf("list the regions without %v: %w", killed, err)
	}
	hasNoMajority := func(region listedRegion) bool { return includesBoth(region.ReplicaNodes, killed) }
	if index := slices.IndexFunc(regions, hasNoMajority); index >= 0 {
		err = regions[index].probe(ctx, conn, sql)
	}
	if err == nil {
		return fmt.Errorf("%w: the region has moved", errNotApplicable)
	}
	if _, isNamed := parseUnavailableTable(err); !isNamed {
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
