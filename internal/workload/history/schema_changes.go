package history

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"tessel/internal/sqlerror"
	"tessel/internal/timeutil"
	"tessel/internal/workload/client"
)

// One client changes the schema of history_items over and over, another writes its rows, and a third
// compares them with the indexes and constraints that are valid in its snapshot. The check needs no model.
const (
	itemCount = 200
	// schemaChangeInterval is the mean time between two statements of schemaChanges.
	schemaChangeInterval = 400 * time.Millisecond
	itemCheckInterval    = 500 * time.Millisecond
)

// In most rows, tag equals id. The others violate the unique index and the CHECK that schemaChanges adds.
const itemsSchemaSQL = `DROP TABLE IF EXISTS history_items;
CREATE TABLE history_items (id bigint PRIMARY KEY, code bigint UNIQUE, kind bigint, tag bigint)`

var (
	loadItemsSQL = fmt.Sprintf("INSERT INTO history_items (id, code, kind, tag) SELECT i, i, i %% 7, i FROM generate_series(0, %d) i ON CONFLICT DO NOTHING", itemCount-1)
	// schemaChanges is run in a cycle. Any statement may fail, or take effect after later ones.
	schemaChanges = []string{
		"CREATE INDEX history_items_kind ON history_items (kind)",
		"ALTER TABLE history_items ADD COLUMN extra bigint DEFAULT 7",
		"UPDATE history_items SET tag = id WHERE tag <> id",
		"CREATE UNIQUE INDEX history_items_tag ON history_items (tag)",
		"CREATE INDEX history_items_extra ON history_items (extra)",
		"ANALYZE history_items",
		"DROP INDEX IF EXISTS history_items_kind",
		"DROP INDEX IF EXISTS history_items_tag",
		"UPDATE history_items SET tag = id WHERE tag <> id",
		"ALTER TABLE history_items ADD CONSTRAINT history_items_check CHECK (tag = id)",
		"ALTER TABLE history_items DROP COLUMN IF EXISTS extra",
		"ALTER TABLE history_items DROP CONSTRAINT IF EXISTS history_items_check",
		"TRUNCATE history_items",
		loadItemsSQL,
	}
	// itemWrites take an ID and another value below itemCount.
	itemWrites = []string{
		"UPDATE history_items SET kind = nullif($2::bigint % 8, 7) WHERE id = $1",
		"UPDATE history_items SET kind = kind + $2 WHERE id = $1",
		"UPDATE history_items SET code = nullif($2::bigint, id) WHERE id = $1",
		"UPDATE history_items SET tag = CASE WHEN $2::bigint % 8 = 0 THEN $2 ELSE id END WHERE id = $1",
		"UPDATE history_items SET extra = $2 WHERE id = $1",
		"DELETE FROM history_items WHERE id = $1 OR code = $2",
		"INSERT INTO history_items (id, code, kind, tag) VALUES ($1, $2, 0, $1)",
		"INSERT INTO history_items (id, kind, tag) VALUES ($1, $2, $1) ON CONFLICT (id) DO UPDATE SET kind = excluded.kind, tag = excluded.tag",
	}
	// schemaRaceCodes are the errors of a statement that meets another schema than its client assumed.
	schemaRaceCodes = []sqlerror.Code{
		sqlerror.DuplicateTable, sqlerror.DuplicateColumn, sqlerror.DuplicateObject, sqlerror.UndefinedColumn,
		sqlerror.CheckViolation, sqlerror.ObjectNotInPrerequisiteState,
	}
)

func (s *session) createItems(ctx context.Context) error {
	for statement := range strings.SplitSeq(itemsSchemaSQL+";"+loadItemsSQL, ";") {
		if err := s.execute(ctx, statement); err != nil {
			return err
		}
	}
	return s.execute(ctx, fmt.Sprintf("CALL tessel.split_at('history_items', %d)", itemCount/2))
}

// startItemClients gives the clients different gateways, if there are several.
func (w *Workload) startItemClients(ctx context.Context) {
	changer, writer, verifier := w.newSession(), w.newSession(), w.newSession()
	step := changer.random.IntN(len(schemaChanges))
	w.clients.Go(func() {
		changer.repeatAction(ctx, schemaChangeInterval, func(ctx context.Context) error {
			step++
			return changer.executeOnItems(ctx, schemaChanges[step%len(schemaChanges)])
		})
	})
	w.clients.Go(func() {
		writer.repeatAction(ctx, w.options.ThinkTime, func(ctx context.Context) error {
			return writer.executeOnItems(ctx, itemWrites[writer.random.IntN(len(itemWrites))], writer.random.IntN(itemCount), writer.random.IntN(itemCount))
		})
	})
	w.clients.Go(func() { verifier.repeatAction(ctx, itemCheckInterval, verifier.checkItems) })
}

// repeatAction runs action until the load ends. After a failure it moves to the next gateway, so
// that a statement on a paused gateway overlaps its successors.
func (s *session) repeatAction(ctx context.Context, meanInterval time.Duration, action func(context.Context) error) {
	defer s.close()
	for timeutil.Sleep(s.loadCtx, time.Duration(s.random.ExpFloat64()*float64(meanInterval))) {
		s.waitUntilResumed()
		if err := s.attempt(ctx, action); err != nil && !isRefusal(err) {
			s.close()
			s.gatewayIndex = (s.gatewayIndex + 1) % s.options.GatewayCount
			timeutil.Sleep(s.loadCtx, retryDelay)
		}
	}
}

func (s *session) executeOnItems(ctx context.Context, sql string, arguments ...any) error {
	err := s.execute(ctx, sql, arguments...)
	if slices.Contains(schemaRaceCodes, sqlerror.Code(client.GetSQLState(err))) {
		return nil
	}
	return err
}
