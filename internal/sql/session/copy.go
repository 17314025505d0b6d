package session

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"io"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/privilege"
	"tessel/internal/sql/session/copyformat"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sql/session/sqltxn"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// copyBatchRowCount is the number of rows whose keys COPY checks with one read.
const copyBatchRowCount = 1024

// getCopyQuery returns the query whose rows a COPY TO sends, or nil for a COPY FROM.
func getCopyQuery(node *pg.CopyStmt) *pg.Node {
	if node.IsFrom || node.Query != nil {
		return node.Query
	}
	fields := node.Attlist
	if len(fields) == 0 {
		fields = []*pg.Node{pg.MakeAStarNode()}
	}
	query := &pg.SelectStmt{FromClause: []*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: node.Relation}}}, Op: pg.SetOperation_SETOP_NONE}
	for _, field := range fields {
		query.TargetList = append(query.TargetList, pg.MakeResTargetNodeWithVal(pg.MakeColumnRefNode([]*pg.Node{field}, -1), -1))
	}
	if len(node.Attlist) == 0 {
		query.TargetList[0].GetResTarget().Name = planner.CopyStarName
	}
	return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}
}

func (x *execution) runCopy(node *pg.CopyStmt) (CommandTag, error) {
	if node.Filename != "" || node.IsProgram {
		return CommandTag{}, sqlerror.Unsupported("COPY with a file or program on the server").WithHint(`Use STDIN or STDOUT, as psql's \copy does.`)
	}
	if node.WhereClause != nil {
		return CommandTag{}, sqlerror.Unsupported("COPY ... WHERE")
	}
	x.session.transaction.log.ForbidRerun()
	run := x.copyTo
	if node.IsFrom {
		run = x.copyFrom
	}
	rowCount, err := run(node)
	return newCountTag("COPY", rowCount), err
}

func (x *execution) copyTo(node *pg.CopyStmt) (int64, error) {
	planned, err := x.getPlan()
	if err != nil {
		return 0, err
	}
	if planned.Columns == nil {
		return 0, sqlerror.New(sqlerror.FeatureNotSupported, "COPY query must have a RETURNING clause")
	}
	columns := make([]copyformat.Column, len(planned.Columns))
	for i, column := range planned.Columns {
		columns[i] = copyformat.Column{Name: column.Name, Type: column.Type}
	}
	layout, err := copyformat.NewLayout(node, columns, x.settings.GetInputSettings(nil))
	if err != nil {
		return 0, err
	}
	// The query yields names, but the binary format of a table has the object IDs that COPY FROM reads.
	var referenceIndexes []int
	for i, column := range planned.Columns {
		if layout.Format == copyformat.Binary && node.Query == nil && expr.IsCatalogReference(column.SourceType.Element()) {
			referenceIndexes, layout.Columns[i].Type = append(referenceIndexes, i), column.SourceType
		}
	}
	x.writer.BeginCopyOut(layout.Format == copyformat.Binary, len(columns))
	writer, err := copyformat.NewWriter(layout, x.writer.WriteCopyData)
	if err != nil {
		return 0, err
	}
	var row []types.Datum
	encode := func(batch *vector.Batch) (err error) {
		for i := 0; err == nil && i < batch.RowCount; i++ {
			row = batch.GetRow(i, row)
			for _, index := range referenceIndexes {
				if row[index].IsNull() {
					continue
				}
				column := planned.Columns[index]
				if row[index], err = x.parseCatalogReference(column.SourceType, types.FormatText(column.Type, row[index], nil)); err != nil {
					return err
				}
			}
			err = writer.WriteRow(row)
		}
		return err
	}
	const copyCount = 2 // The writer has the line, and the connection its message.
	x.sink = func(batch *vector.Batch) error { return x.encodeInParts(batch, planned.Columns, copyCount, encode) }
	tag, err := x.runPlan(planned, nil)
	if err != nil {
		return 0, err
	}
	if err := writer.Finish(); err != nil {
		return 0, err
	}
	x.writer.EndCopyOut()
	return tag.RowCount, nil
}

// copyLoader loads the rows of one COPY FROM.
type copyLoader struct {
	writer dml.Writer
	layout *copyformat.Layout
	// ordinals holds the table column of each field.
	ordinals []int
	// defaults holds the value of each table column, or nil for those in ordinals.
	defaults []*expr.Expr
	// lines is nil unless duplicate keys are left for the commit to find.
	lines    *copyLines
	progress copyProgress
}

func (x *execution) copyFrom(node *pg.CopyStmt) (int64, error) {
	loader, err := x.newCopyLoader(node)
	if err != nil {
		return 0, err
	}
	t := &x.session.transaction
	remaining, isCommitted := x.listUntilCommit()
	if t.buffer.DefersChecks = isCommitted && len(remaining) == 1 && t.getState() == sqltxn.Implicit || x.session.isReplica; t.buffer.DefersChecks {
		loader.lines = &copyLines{layout: loader.layout, seed: maphash.MakeSeed()}
		t.lastCopy = loader.lines
	}
	if err := x.trackChanges(&loader.writer); err != nil {
		return 0, err
	}
	x.session.writeResources.BeginStream()
	source, err := x.writer.BeginCopyIn(loader.layout.Format == copyformat.Binary, len(loader.ordinals))
	if err != nil {
		return 0, err
	}
	defer x.session.publishProgress(&loader.progress, "COPY FROM", loader.writer.Table.ID)()
	defer loader.writer.Close()
	defer x.trackLoad(&loader.writer)()
	loader.writer.StagingThreshold, loader.writer.Lines = x.settings.StagingThreshold, &dml.Lines{AnnotateError: loader.layout.AnnotateError}
	reader := copyformat.NewReader(loader.layout, countingReader{source, &loader.progress})
	err = loader.load(x.ctx, reader)
	if warning := reader.GetWarning(); warning != nil {
		x.sendNotice(Warning, warning)
	}
	if err == nil {
		err = x.enforceForeignKeys()
	}
	return loader.writer.RowCount, err
}

func (x *execution) newCopyLoader(node *pg.CopyStmt) (*copyLoader, error) {
	if err := x.acquireSnapshot(); err != nil {
		return nil, err
	}
	relation, err := ddl.LookupRelation(x.snapshot, x.SearchPath(), node.Relation, "table")
	if err != nil {
		return nil, err
	}
	if err := x.requirePrivileges(requirement{relation: relation, privileges: privilege.Insert}); err != nil {
		return nil, err
	}
	if isOutdated, err := x.admitWithRelated([]*catalog.Relation{relation}, []keys.TableID{relation.ID}, x.snapshot.ListRelatedTables(relation, false)); err != nil {
		return nil, err
	} else if isOutdated {
		return x.newCopyLoader(node)
	}
	if err := cmp.Or(x.Cluster().Catalog.CheckTableIntact(relation.Table), checkUniqueIndexesIntact(relation.Table)); err != nil {
		return nil, err
	}
	if err := x.beginWrite("COPY FROM", relation); err != nil {
		return nil, err
	}
	x.session.transaction.recordRewrite(relation, nil)
	table := x.snapshot.GetRowFormat(relation).GetDefinition()
	names := x.session.engine.newStoredResolver(x.ctx, x.snapshot)
	checks, err := planner.BindChecks(names, table)
	if err != nil {
		return nil, err
	}
	loader := &copyLoader{defaults: make([]*expr.Expr, len(table.Columns))}
	loader.writer = x.newWriter(&planner.Write{Kind: planner.Insert, Table: table, Checks: checks}, relation)
	if loader.ordinals, err = resolveCopyColumns(table, parser.ListNames(node.Attlist)); err != nil {
		return nil, err
	}
	for ordinal := range table.Columns {
		if slices.Contains(loader.ordinals, ordinal) {
			continue
		}
		if loader.defaults[ordinal], err = planner.BindDefault(names, table, ordinal); err != nil {
			return nil, err
		}
	}
	columns := make([]copyformat.Column, len(loader.ordinals))
	for i, ordinal := range loader.ordinals {
		columns[i] = copyformat.Column{Name: table.Columns[ordinal].Name, Type: table.Columns[ordinal].Type}
		if expr.IsCatalogReference(columns[i].Type.Element()) {
			columns[i].ParseText = x.parseCatalogReference
		}
	}
	loader.layout, err = copyformat.NewLayout(node, columns, x.settings.GetInputSettings(nil))
	return loader, err
}

// resolveCopyColumns returns the ordinals of names, or without names those of all visible columns that are not generated.
func resolveCopyColumns(table *schema.Table, names []string) (ordinals []int, err error) {
	if len(names) == 0 {
		return slices.DeleteFunc(table.ListOrdinals(), func(ordinal int) bool {
			return table.Columns[ordinal].IsHidden || table.Columns[ordinal].Generated != ""
		}), nil
	}
	for _, name := range names {
		ordinal, isFound := table.FindColumn(name)
		if !isFound {
			return nil, sqlerror.New(sqlerror.UndefinedColumn, "column %q of relation %q does not exist", name, table.Name)
		}
		if table.Columns[ordinal].Generated != "" {
			return nil, sqlerror.New(sqlerror.InvalidColumnReference, "column %q is a generated column, which COPY cannot write", name)
		}
		if slices.Contains(ordinals, ordinal) {
			return nil, sqlerror.New(sqlerror.DuplicateColumn, "column %q specified more than once", name)
		}
		ordinals = append(ordinals, ordinal)
	}
	return ordinals, nil
}

func (l *copyLoader) load(ctx context.Context, reader *copyformat.Reader) error {
	rows, fields := dml.NewRows(copyBatchRowCount, len(l.defaults)), make([]types.Datum, len(l.ordinals))
	lineNumbers := make([]int, 0, len(rows))
	for ctx.Err() == nil {
		var readErr error
		sizeBytes := int64(0)
		for lineNumbers = lineNumbers[:0]; len(lineNumbers) < len(rows) && sizeBytes < vector.MaxBatchBytes; lineNumbers = append(lineNumbers, reader.LineNumber()) {
			if readErr = l.readRow(reader, fields, rows[len(lineNumbers)]); readErr != nil {
				break
			}
			sizeBytes += measureDatums(rows[len(lineNumbers)])
		}
		// The rows before a malformed one are checked first, so that the error names the first bad line.
		l.writer.Lines.Numbers = lineNumbers
		isBuffered := !l.writer.IsStaging()
		if failedIndex, err := l.writer.InsertRows(ctx, rows[:len(lineNumbers)]); err != nil {
			return l.layout.AnnotateError(convertError(ctx, err), lineNumbers[failedIndex])
		}
		if l.progress.rowCount.Store(l.writer.RowCount); l.lines != nil && isBuffered {
			l.lines.addRows(&l.writer, rows, lineNumbers)
		}
		if errors.Is(readErr, io.EOF) {
			return l.writer.FinishStaging()
		} else if readErr != nil {
			return readErr
		}
	}
	return ctx.Err()
}

func (l *copyLoader) readRow(reader *copyformat.Reader, fields, row []types.Datum) (err error) {
	if err := reader.ReadRow(fields); err != nil {
		return err
	}
	for i, ordinal := range l.ordinals {
		row[ordinal] = fields[i]
	}
	for ordinal, expression := range l.defaults {
		if expression == nil {
			continue
		}
		if row[ordinal], err = expression.Evaluate(l.writer.Environment, nil); err != nil {
			return err
		}
	}
	return nil
}

// copyLines finds the line of a loaded key, with 16 bytes a key.
type copyLines struct {
	layout      *copyformat.Layout
	seed        maphash.Seed
	keyHashes   []uint64
	lineNumbers []int
}

func (c *copyLines) addRows(writer *dml.Writer, rows [][]types.Datum, lineNumbers []int) {
	var uniqueKeys []keys.Key
	for i, lineNumber := range lineNumbers {
		uniqueKeys = writer.AppendUniqueKeys(uniqueKeys[:0], rows[i])
		for _, key := range uniqueKeys {
			c.keyHashes, c.lineNumbers = append(c.keyHashes, maphash.Bytes(c.seed, key)), append(c.lineNumbers, lineNumber)
		}
	}
}

// annotateError adds the line of key to err, if c is not nil and has loaded it.
func (c *copyLines) annotateError(err error, key keys.Key) error {
	if c != nil {
		if index := slices.Index(c.keyHashes, maphash.Bytes(c.seed, key)); index >= 0 {
			return c.layout.AnnotateError(err, c.lineNumbers[index])
		}
	}
	return err
}
