package session

import (
	"context"
	"slices"
	"strings"
	"unsafe"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/clustererror"
	"tessel/internal/protocol"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sql/session/sqltxn"
	"tessel/internal/sql/tablelock"
	"tessel/internal/txn"
)

// loggedStatement is what a rerun needs to repeat a statement, and to tell whether the client could notice.
type loggedStatement struct {
	call
	outcome
	writer ResultWriter
	tag    CommandTag
}

// outcome is what a statement has told its client, or has let it assume, apart from its command tag.
type outcome struct {
	// hasRows is set once the statement has described a result that texts lacks.
	hasRows bool
	// digest covers those rows.
	digest resultDigest
	// texts holds the notices, the rows of SHOW and the changes of the catalog.
	texts []string
	// plan is that of the statement's query, or nil.
	plan *cachedPlan
	// mayDefer is set if the statement's first attempt could leave checks to the commit. No savepoint follows such a statement.
	mayDefer bool
	// isUnchecked is set if its command tag, or an earlier one, assumes what only the commit verifies.
	isUnchecked bool
	// earlyReadTS is 0, or the timestamp of a query for keepEarlyQuery.
	earlyReadTS protocol.Timestamp
	// earlyCatalog is the catalog of that query.
	earlyCatalog *catalog.Snapshot
	// partitionReads is that of the statement's attempt, if the statement reads a partitioned table.
	partitionReads *tablelock.PartitionReads
	// drawnValues has the first results of nextval. Session.mu guards it while the statement runs.
	drawnValues []drawnRange
}

// matches reports whether o, the outcome of a rerun whose catalog is now snapshot, equals first. parsed is its statement.
func (o outcome) matches(first outcome, parsed *statement, snapshot *catalog.Snapshot) bool {
	if !slices.Equal(o.texts, first.texts) || o.digest != first.digest || (o.plan == nil) != (first.plan == nil) {
		return false
	}
	return o.plan == first.plan || slices.EqualFunc(o.plan.relations, first.plan.relations, func(current, previous *catalog.Relation) bool {
		// A relation that the transaction creates has another ID in each run.
		if current.ID != previous.ID && snapshot.WithoutUncommittedChanges().LookupID(current.ID) != nil {
			return false
		}
		bindings, previousBindings := current.ListColumnBindings(), previous.ListColumnBindings()
		if o.plan.Query == nil || (!o.plan.UsesAllColumns && current.Table != nil && !mayNameAddedColumn(parsed.Source, current.Table, len(previousBindings))) {
			bindings = bindings[:min(len(bindings), len(previousBindings))]
		}
		return slices.Equal(bindings, previousBindings) || !o.plan.UsesAllColumns && haveSameNamedColumns(current, previous, parsed)
	})
}

// mayNameAddedColumn reports whether text may contain the name of a column of table after the first previousCount.
func mayNameAddedColumn(text string, table *schema.Table, previousCount int) bool {
	text = strings.ToLower(strings.ReplaceAll(text, `""`, `"`))
	return slices.ContainsFunc(table.Columns[min(previousCount, len(table.Columns)):], func(column schema.Column) bool {
		return strings.Contains(text, strings.ToLower(column.Name)) || strings.Contains(text, `u&"`)
	})
}

// isLogged is false for the statements that end the log, and for those whose effects are outside of the transaction.
func (s *statement) isLogged() bool {
	switch s.Node.GetNode().(type) {
	case *pg.Node_PrepareStmt, *pg.Node_DeallocateStmt, *pg.Node_ClosePortalStmt, *pg.Node_CallStmt, *pg.Node_VacuumStmt:
		return false
	default:
		kind := s.getTransactionKind()
		return kind != pg.TransactionStmtKind_TRANS_STMT_COMMIT && kind != pg.TransactionStmtKind_TRANS_STMT_ROLLBACK
	}
}

// logStatement records x, which has succeeded with inputs, unless it precedes the transaction's first snapshot.
func (t *transaction) logStatement(inputs call, x *execution, tag CommandTag) {
	if t.snapshot == nil || t.log.IsRerunForbidden() {
		return
	}
	inputs.executed, x.isUnchecked = x.executed, t.buffer.HasUncheckedWrites
	sizeBytes := objectBytes + measureDatums(inputs.parameters) + int64(cap(x.drawnValues))*int64(unsafe.Sizeof(drawnRange{}))
	if statement, entries := inputs.prepared.statement, t.log.ListEntries(); statement.holderCount.Load() == 0 &&
		(len(entries) == 0 || entries[len(entries)-1].Statement.prepared.statement != statement) {
		sizeBytes += statement.sizeBytes
	}
	t.log.Append(sqltxn.Entry[loggedStatement]{
		Statement: loggedStatement{inputs, x.outcome, x.writer, tag}, Response: x.writer,
		HasRows: x.hasRows, HasDigest: x.digest.isComplete, PromisesSnapshot: promisesSnapshot(inputs.settings.Isolation),
	}, sizeBytes)
}

// withdrawUncheckedResults makes err, which ends the pipeline, the response of the first statement whose command tag nothing has verified.
// It leaves the responses alone if a rerun has verified them, or if the commit may have.
func (t *transaction) withdrawUncheckedResults(ctx context.Context, err error) (isWithdrawn bool) {
	if err == nil || mayHideEarlierFailure(ctx, err) || clustererror.HasType[*txn.UnknownOutcomeError](err) {
		return false
	}
	for _, entry := range t.log.ListEntries() {
		if writer := entry.Statement.writer; entry.Statement.isUnchecked && !writer.IsSent() {
			writer.Reset()
			writer.DiscardFollowing()
			return true
		}
	}
	return false
}

// promisesSnapshot reports whether the client may rely on the time of its first statement.
func promisesSnapshot(isolation settings.Isolation) bool {
	return isolation == settings.RepeatableRead || isolation == settings.Serializable
}
