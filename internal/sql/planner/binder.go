package planner

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tessel/internal/expr"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// maxExpansionSize limits the nodes that a statement gains where one piece of
// syntax is used several times (BETWEEN, row comparisons, grouping sets, views). Nesting
// these constructs would otherwise take exponential time.
const maxExpansionSize = 200_000

// maxRelationCount limits the SELECTs and FROM items of a statement. Lists of them
// are flat in the syntax tree, but become nested joins.
const maxRelationCount = 2_000

// environment is what all parts of a binder share.
type environment struct {
	catalog Catalog
	// presentCatalog is nil unless the statement reads a source.
	presentCatalog Catalog
	resolver       *expr.Resolver
}

// binder walks the syntax tree of one statement. It owns its position there, and leaves all other state to four
// parts, none of which calls it back. The methods of all report an invalid statement by panicking with a bindFailure,
// which runBinder converts to an error.
type binder struct {
	planOptions
	*environment
	values  *valueResolver
	names   *nameResolver
	builder *planBuilder
	calls   *callTracker

	// source is the text that locations refer to. It is empty inside stored SQL.
	source string
	// current is the innermost node being bound. It gives an error its position.
	current *pg.Node
	// lockingSubqueries holds the subqueries with a locking clause.
	lockingSubqueries []*pg.SelectStmt
	// mayRecheck is set outside the subqueries of a statement that locks the rows of its query.
	mayRecheck bool
	// hidesRows is set once a view that may discard rows has been bound.
	hidesRows      bool
	relationCount  int
	subscriptDepth int
	// subqueryNames has the column name of each bound scalar subquery.
	subqueryNames map[*pg.SubLink]string
	// neededAliases is nil outside normalizeQuery. It has the names of outputs by their locations.
	neededAliases map[int32]string
}

type bindFailure struct{ err error }

// runBinder calls bind with a new binder and returns its result or its failure.
func runBinder[T any](catalog Catalog, source string, parameterTypes []types.Type, bind func(*binder) T) (result T, err error) {
	shared := &environment{catalog: catalog, resolver: &expr.Resolver{ParameterTypes: append([]types.Type(nil), parameterTypes...)}}
	b := &binder{environment: shared, source: source, values: &valueResolver{environment: shared}}
	b.names = &nameResolver{environment: shared, values: b.values}
	b.builder = &planBuilder{environment: shared, values: b.values, columns: &logical.ColumnAllocator{}, deferred: map[logical.ColumnID]deferredColumn{}}
	b.calls = &callTracker{environment: shared, values: b.values, builder: b.builder, callList: &callList{isOutput: true}}
	b.resolver.IgnoresDateOrder = func() bool { return b.names.isStored }
	if catalog != nil {
		b.resolver.Functions, b.resolver.ResolveRelationLiteral = catalog.GetFunctions(), b.names.resolveRelationLiteral
		b.resolver.Monitor, _ = catalog.(types.Monitor)
	}
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case bindFailure:
			err = b.addPosition(recovered.err)
		default:
			panic(recovered)
		}
	}()
	return bind(b), nil
}

func (b *binder) addPosition(err error) error {
	sqlError, isSQLError := err.(*sqlerror.Error) //nolint:errorlint // A wrapped error comes from the catalog, not from the text.
	if !isSQLError || b.source == "" || b.current == nil || sqlError.Code == sqlerror.QueryCanceled {
		return err
	}
	message := unwrapNode(b.current)
	if field := message.Descriptor().Fields().ByName("location"); field != nil {
		return sqlError.WithPosition(parser.ConvertLocation(b.source, int32(message.Get(field).Int())))
	}
	return err
}

// unwrapNode returns the message that node holds, or node itself if it is empty.
func unwrapNode(node *pg.Node) protoreflect.Message {
	message := node.ProtoReflect()
	if field := message.WhichOneof(message.Descriptor().Oneofs().Get(0)); field != nil {
		return message.Get(field).Message()
	}
	return message
}

// fail aborts binding with an error.
func fail(code sqlerror.Code, format string, arguments ...any) {
	panic(bindFailure{sqlerror.New(code, format, arguments...)})
}

// rejectIf aborts binding if the statement uses an unsupported construct.
func rejectIf(isUsed bool, construct string) {
	if isUsed {
		panic(newUnsupported(construct))
	}
}

func newUnsupported(construct string) bindFailure {
	return bindFailure{sqlerror.Unsupported("%s", construct)}
}

// newUnsupportedNode names a construct by the type of its syntax node.
func newUnsupportedNode(node *pg.Node) bindFailure {
	return newUnsupported(string(unwrapNode(node).Descriptor().Name()))
}

// must returns value, or aborts binding if err is not nil.
func must[T any](value T, err error) T {
	if err != nil {
		panic(bindFailure{err})
	}
	return value
}

func (b *binder) countRelation() {
	if b.relationCount++; b.relationCount > maxRelationCount {
		fail(sqlerror.StatementTooComplex, "statement has more than %d SELECTs and FROM items", maxRelationCount)
	}
}

// bindStored runs bind on SQL text from the catalog. An error inside it has no
// position in the client's statement.
func bindStored[T any](b *binder, bind func() T) T {
	source, wasStored := b.source, b.names.isStored
	b.source, b.names.isStored = "", true
	result := bind()
	b.source, b.names.isStored = source, wasStored
	return result
}

// mapSlice returns convert(item) for each of items.
func mapSlice[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for i, item := range items {
		converted[i] = convert(item)
	}
	return converted
}
