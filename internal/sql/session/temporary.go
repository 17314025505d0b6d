package session

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"tessel/internal/expr"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sqlerror"
)

// A temporary relation is an ordinary one, in a schema that only its session can name. So its rows are
// replicated and spread like any others, and a gateway has to drop it after the session.

// abandonedSchemaInterval is the time between searches for the temporary schemas of gateways that have failed.
const abandonedSchemaInterval = time.Minute

func newTemporaryName() string {
	return catalog.TemporaryPrefix + strconv.FormatUint(rand.Uint64(), 10)
}

// claimTemporarySchema keeps the session's temporary schema until Close, and returns its definition.
func (s *Session) claimTemporarySchema() catalog.Namespace {
	s.engine.temporarySchemas.Store(s.temporarySchema, nil)
	return catalog.Namespace{GatewayIndex: s.engine.config.Activity.GetGatewayIndex()}
}

func (s *Session) releaseTemporarySchema() {
	if _, wasClaimed := s.engine.temporarySchemas.LoadAndDelete(s.temporarySchema); wasClaimed {
		s.engine.hasAbandonedSchema.Notify()
	}
}

// discardTemporary runs DISCARD TEMP.
func (x *execution) discardTemporary() error {
	if _, isClaimed := x.session.engine.temporarySchemas.Load(x.session.temporarySchema); !isClaimed {
		return nil
	}
	return x.editCatalogUnchecked("DISCARD TEMP", func(editor *catalog.Editor) error {
		executor := x.newDDLExecutor(x.ctx, editor)
		executor.SendNotice = func(*sqlerror.Error) {}
		return executor.DropSchema(x.ctx, x.session.temporarySchema)
	})
}

// dropAtCommit drops the tables with ON COMMIT DROP.
func (s *Session) dropAtCommit(ctx context.Context) error {
	t := &s.transaction
	dropped := slices.DeleteFunc(t.snapshot.ListContents(s.temporarySchema), func(relation *catalog.Relation) bool { return !relation.IsDroppedAtCommit })
	if len(dropped) == 0 {
		return nil
	}
	editor := s.engine.config.Catalog.NewEditor(ctx, t.buffer.Transaction, t.snapshot)
	err := s.engine.newSystemExecutor(ctx, editor).DropRelations(ctx, dropped, true)
	t.snapshot = editor.Snapshot()
	return err
}

func (e *Engine) newSystemExecutor(ctx context.Context, editor *catalog.Editor) *ddl.Executor {
	names := &nameResolver{ctx: ctx, engine: e, getSnapshot: editor.Snapshot, path: storedPath}
	return &ddl.Executor{
		Editor: editor, RoleID: catalog.AdministratorID, Environment: &expr.Environment{}, SendNotice: func(*sqlerror.Error) {},
		Catalog: names, StoredCatalog: names, InitialCatalog: e.newStoredResolver(ctx, editor.Snapshot()),
	}
}

// DropAbandonedSchemas drops the temporary schemas and the advisory locks of the sessions that have ended, until ctx ends.
func (e *Engine) DropAbandonedSchemas(ctx context.Context) {
	ticker := time.NewTicker(abandonedSchemaInterval)
	defer ticker.Stop()
	for {
		includesOtherGateways := false
		select {
		case <-ctx.Done():
			return
		case <-e.hasAbandonedSchema:
		case <-ticker.C:
			includesOtherGateways = true
			e.removeExpiredAdvisoryLocks(ctx)
		}
		if err := e.dropAbandonedSchemas(ctx, includesOtherGateways); err != nil && ctx.Err() == nil {
			e.config.Logger.Warn("dropping abandoned temporary schemas failed and will be repeated", "error", err)
		}
	}
}

func (e *Engine) dropAbandonedSchemas(ctx context.Context, includesOtherGateways bool) error {
	snapshot, err := e.config.Catalog.GetCurrentSnapshot(ctx)
	if err != nil {
		return err
	}
	var abandoned []string
	isGone := map[uint32]bool{}
	for _, schema := range snapshot.ListSchemas() {
		index := schema.Namespace.GatewayIndex
		isOwn := index == e.config.Activity.GetGatewayIndex()
		if _, isKnown := isGone[index]; schema.IsTemporary() && !isOwn && !isKnown && includesOtherGateways {
			// A gateway that is merely slow or silent has an answer, until its lease expires.
			answers, err := e.config.Activity.CallGateways(ctx, &protocol.GatewayCall{GatewayIndex: index})
			isGone[index] = err == nil && len(answers) == 0
		}
		if _, isClaimed := e.temporarySchemas.Load(schema.Name); schema.IsTemporary() && !isClaimed && (isOwn || isGone[index]) {
			abandoned = append(abandoned, schema.Name)
		}
	}
	if len(abandoned) == 0 {
		return nil
	}
	return e.config.TableLocks.RunChange(ctx, func(ctx context.Context, editor *catalog.Editor) (err error) {
		for i := 0; i < len(abandoned) && err == nil; i++ {
			err = e.newSystemExecutor(ctx, editor).DropSchema(ctx, abandoned[i])
		}
		return err
	})
}
