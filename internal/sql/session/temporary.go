package session

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"tessel/internal/clustererror"
	"tessel/internal/expr"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sql/tablelock"
	"tessel/internal/sqlerror"
	"tessel/internal/timeouts"
	"tessel/internal/txn"
)

// A temporary relation is an ordinary one, in a schema that only its session can name. So its rows are
// replicated and spread like any others, and a gateway has to drop it after the session.

// abandonedSchemaInterval is the time between searches for the temporary schemas of gateways that have failed.
const abandonedSchemaInterval = time.Minute

func newTemporaryName() string {
	return catalog.TemporaryPrefix + strconv.FormatUint(rand.Uint64(), 10)
}

// ErrTemporarySchemaLost is the cause of the end of a session whose temporary schema another gateway has dropped.
var ErrTemporarySchemaLost = sqlerror.New(sqlerror.AdminShutdown, "terminating connection because its temporary tables have been dropped").
	WithDetail("Other gateways drop them if this one has no contact with the cluster for %s.", timeouts.GatewayLease)

// temporarySchemaState is what a session knows about the committed state of its temporary schema.
type temporarySchemaState struct {
	isClaimed bool
	// exists is set if every catalog from observedTS on must have the schema.
	exists     bool
	observedTS protocol.Timestamp
}

// checkTemporarySchema ends the session if snapshot, the committed catalog at readTS, lacks the schema although the session has not dropped it.
// The names of its relations would otherwise denote permanent ones.
func (s *Session) checkTemporarySchema(snapshot *catalog.Snapshot, readTS protocol.Timestamp) error {
	state := &s.temporarySchemaState
	if !state.isClaimed || readTS < state.observedTS {
		return nil
	}
	if exists := snapshot.LookupSchema(s.temporarySchema) != nil; exists && !state.exists {
		state.exists, state.observedTS = true, readTS
	} else if !exists && state.exists {
		s.terminate(ErrTemporarySchemaLost)
		return ErrTemporarySchemaLost
	}
	return nil
}

// recordTemporarySchema takes the result of the commit of a change of the catalog. After an unknown outcome, the next snapshot tells.
func (s *Session) recordTemporarySchema(commitTS protocol.Timestamp, err error) {
	state, t := &s.temporarySchemaState, &s.transaction
	exists := t.snapshot.LookupSchema(s.temporarySchema) != nil
	if err == nil && exists != state.exists {
		state.exists, state.observedTS = exists, commitTS
	} else if !exists && clustererror.HasType[*txn.UnknownOutcomeError](err) {
		state.exists, state.observedTS = false, t.buffer.Transaction.GetStatementTS()
	}
}

// claimTemporarySchema keeps the session's temporary schema until Close, and returns its definition.
func (s *Session) claimTemporarySchema() catalog.Namespace {
	s.engine.temporarySchemas.Store(s.temporarySchema, nil)
	s.temporarySchemaState.isClaimed = true
	return catalog.Namespace{GatewayIndex: s.engine.config.Activity.GetGatewayIndex()}
}

func (s *Session) releaseTemporarySchema() {
	if _, wasClaimed := s.engine.temporarySchemas.LoadAndDelete(s.temporarySchema); wasClaimed {
		s.engine.hasAbandonedSchema.Notify()
	}
}

// discardTemporary runs DISCARD TEMP. As in PostgreSQL, the modes of the transaction do not prevent that, unless it already reads a past snapshot.
func (x *execution) discardTemporary() error {
	if !x.session.temporarySchemaState.isClaimed {
		return nil
	}
	if t := &x.session.transaction; t.snapshot == nil || !t.buffer.Transaction.IsReadOnly() {
		defer func(previous *settings.Values) { x.settings = previous }(x.settings)
		x.settings = x.settings.WithWritableModes()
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
	return e.config.TableLocks.RunChange(ctx, 0, tablelock.WaitLimit{}, func(ctx context.Context, editor *catalog.Editor) (err error) {
		for i := 0; i < len(abandoned) && err == nil; i++ {
			err = e.newSystemExecutor(ctx, editor).DropSchema(ctx, abandoned[i])
		}
		return err
	})
}
