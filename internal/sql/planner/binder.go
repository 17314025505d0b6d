package planner

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tessel/internal/expr"
	"tessel/internal/schema"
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

// binder resolves the names and types of one statement and builds its logical
// plan. Its methods report an invalid statement by panicking with a bindFailure,
// which runBinder converts to an error.
type binder struct {
	planOptions
	catalog  Catalog
	resolver *expr.Resolver
	columns  *logical.ColumnAllocator
	// source is the text that locations refer to. It is empty inside stored SQL.
	source string
	// current is the innermost node being bound. It gives an error its position.
	current *pg.Node
	// literals maps each bound literal to its node. It is nil outside normalizeText, which applies edits.
	literals map[*expr.Expr]*pg.A_Const
	edits    parser.Edits
	// isStored is set within SQL that the catalog stores, in which a name without a schema is one of publicSchema.
	isStored bool
	// qualifiesPublic makes normalizeText name that schema too.
	qualifiesPublic bool
	// namedRelations has the regclass literals of such SQL.
	namedRelations []QualifiedName

	// deferred holds the columns that expressions refer to before any node computes them.
	deferred  map[logical.ColumnID]deferredColumn
	initPlans []logical.InitPlan
	// initPlanColumns holds the Column of each of initPlans.
	initPlanColumns logical.ColumnSet
	dependencies    []*Relation
	accesses        []Access
	usesAllColumns  bool
	// statefulCalls holds the calls that checkStatefulCalls examines, and callList is the list of the query being bound.
	statefulCalls []statefulCall
	callList      *callList
	// outputSource is the last FROM item whose every row the output of the statement reads.
	outputSource *pg.Node
	// origins has the columns of tables and views, by the index of their expression.
	origins map[int]Origin
	// domains has the bound expressions whose type is a domain.
	domains map[*expr.Expr]*schema.UserType
	// rowTable is the table of BindComputedValues, whose columns have the only user types that it knows.
	rowTable *schema.Table
	// namedTypes has the user types that casts name.
	namedTypes []QualifiedName
	// lockingSubqueries holds the subqueries with a locking clause.
	lockingSubqueries []*pg.SelectStmt
	// expandingViews holds the views whose definitions are being bound, outermost first.
	expandingViews []*Relation
	// hidesRows is set once a view that may discard rows has been bound.
	hidesRows         bool
	expansionSize     int
	relationCount     int
	volatileCallCount int
	subscriptDepth    int
}

type bindFailure struct{ err error }

// runBinder calls bind with a new binder and returns its result or its failure.
func runBinder[T any](catalog Catalog, source string, parameterTypes []types.Type, bind func(*binder) T) (result T, err error) {
	b := &binder{
		catalog:  catalog,
		resolver: &expr.Resolver{ParameterTypes: append([]types.Type(nil), parameterTypes...)},
		columns:  &logical.ColumnAllocator{},
		source:   source,
		deferred: map[logical.ColumnID]deferredColumn{},
		callList: &callList{isOutput: true},
	}
	b.resolver.IgnoresDateOrder = func() bool { return b.isStored }
	if catalog != nil {
		b.resolver.Functions, b.resolver.ResolveRelationLiteral = catalog.GetFunctions(), b.resolveRelationLiteral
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

// reportGrowth charges memory that the statement's own text does not explain, and aborts binding after a cancellation.
func (b *binder) reportGrowth(sizeBytes int64) {
	if monitor := b.resolver.Monitor; monitor != nil {
		must(0, monitor.Report(sizeBytes))
	}
}

// chargeStoredText precedes the parsing of text, which it returns.
func (b *binder) chargeStoredText(text string) string {
	b.reportGrowth(parser.EstimateMemory(text))
	return text
}

// chargeExpansion counts nodeCount duplicated nodes against maxExpansionSize.
func (b *binder) chargeExpansion(nodeCount int) {
	if b.expansionSize += nodeCount; b.expansionSize > maxExpansionSize {
		fail(sqlerror.StatementTooComplex, "statement expands to more than %d nodes", maxExpansionSize)
	}
}

func (b *binder) countRelation() {
	if b.relationCount++; b.relationCount > maxRelationCount {
		fail(sqlerror.StatementTooComplex, "statement has more than %d SELECTs and FROM items", maxRelationCount)
	}
}

// chargeCopies accounts for copyCount further uses of e.
func (b *binder) chargeCopies(e *expr.Expr, copyCount int) {
	b.chargeExpansion((logical.CountNodes(e) - 1) * copyCount)
}

// bindStored runs bind on SQL text from the catalog. An error inside it has no
// position in the client's statement.
func bindStored[T any](b *binder, bind func() T) T {
	source, wasStored := b.source, b.isStored
	b.source, b.isStored = "", true
	result := bind()
	b.source, b.isStored = source, wasStored
	return result
}

// getParameterTypes returns the inferred parameter types after binding.
func (b *binder) getParameterTypes() []types.Type {
	for index, parameterType := range b.resolver.ParameterTypes {
		if parameterType == types.Unknown {
			fail(sqlerror.IndeterminateDatatype, "could not determine data type of parameter $%d", index+1)
		}
	}
	return b.resolver.ParameterTypes
}

// mapSlice returns convert(item) for each of items.
func mapSlice[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for i, item := range items {
		converted[i] = convert(item)
	}
	return converted
}
