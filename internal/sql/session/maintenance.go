package session

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sql/session/system"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// vacuumOptions has PostgreSQL's options of VACUUM and ANALYZE. They only tune its storage.
var vacuumOptions = []string{
	"analyze", "buffer_usage_limit", "disable_page_skipping", "freeze", "full", "index_cleanup", "only_database_stats", "parallel",
	"process_main", "process_toast", "skip_database_stats", "skip_locked", "truncate", "verbose",
}

// runVacuum has nothing to reclaim, because stores collect garbage continuously. Like ANALYZE, it refreshes the statistics.
func (x *execution) runVacuum(node *pg.VacuumStmt) (CommandTag, error) {
	tag := CommandTag{Command: "ANALYZE"}
	if node.IsVacuumcmd {
		tag.Command = "VACUUM"
	}
	for _, option := range node.Options {
		if name := option.GetDefElem().Defname; !slices.Contains(vacuumOptions, name) {
			return tag, sqlerror.New(sqlerror.SyntaxError, "unrecognized %s option %q", tag.Command, name)
		}
	}
	if err := x.acquireSnapshot(); err != nil {
		return tag, err
	}
	if err := x.RequireSuperuser("run " + tag.Command + " on all tables"); err != nil && len(node.Rels) == 0 {
		return tag, err
	}
	var relations []*catalog.Relation
	for _, target := range node.Rels {
		relation, err := ddl.LookupRelation(x.snapshot, x.SearchPath(), target.GetVacuumRelation().Relation, "table")
		if err != nil {
			return tag, err
		}
		if !x.privileges.HasRole(relation.Owner) {
			return tag, ddl.NewOwnerError(relation)
		}
		relations = append(relations, x.snapshot.AddPartitions([]*catalog.Relation{relation})...)
	}
	if relations == nil {
		relations = x.snapshot.ListRelations()
	}
	for _, relation := range relations {
		if relation.Table == nil || !x.SearchPath().CanSee(relation.Schema) || x.snapshot.IsNewTable(relation) {
			continue
		}
		if err := x.Cluster().Catalog.Estimator.Analyze(x.ctx, relation.Table); err != nil {
			return tag, err
		}
	}
	return tag, nil
}

// bindCall resolves a procedure and its arguments. Key values are converted to text.
func (s *Session) bindCall(ctx context.Context, node *pg.CallStmt, declaredTypes []types.Type) (*system.Procedure, []*expr.Expr, []types.Type, error) {
	call := node.Funccall
	positionalCount := len(call.Args)
	for positionalCount > 0 && call.Args[positionalCount-1].GetNamedArgExpr() != nil {
		positionalCount--
	}
	procedure, err := s.engine.registry.LookupProcedure(parser.ListNames(call.Funcname), positionalCount)
	if err != nil {
		return nil, nil, nil, err
	}
	argumentTypes := slices.Clone(procedure.ArgumentTypes)
	for len(argumentTypes) < positionalCount {
		argumentTypes = append(argumentTypes, *procedure.KeyValueType)
	}
	options, err := orderOptions(procedure.OptionNames, call.Args[positionalCount:])
	if err != nil {
		return nil, nil, nil, err
	}
	argumentTypes = append(argumentTypes, slices.Repeat([]types.Type{types.Text}, len(options))...)
	names := s.engine.newStoredResolver(ctx, &catalog.Snapshot{})
	arguments, parameterTypes, err := bindArguments(names, slices.Concat(call.Args[:positionalCount], options), argumentTypes, declaredTypes)
	return procedure, arguments, parameterTypes, err
}

// orderOptions returns the value that namedArguments has for each of names, or the empty string.
func orderOptions(names []string, namedArguments []*pg.Node) ([]*pg.Node, error) {
	absent := pg.MakeAConstStrNode("", -1)
	options := slices.Repeat([]*pg.Node{absent}, len(names))
	for _, node := range namedArguments {
		argument := node.GetNamedArgExpr()
		index := slices.Index(names, argument.Name)
		if index < 0 {
			return nil, sqlerror.New(sqlerror.UndefinedFunction, "the procedure has no argument named %q", argument.Name).WithHint("Its named arguments are %q.", names)
		} else if options[index] != absent {
			return nil, sqlerror.New(sqlerror.SyntaxError, "argument name %q used more than once", argument.Name)
		}
		options[index] = argument.Arg
	}
	return options, nil
}

func (x *execution) runCall(node *pg.CallStmt) error {
	procedure, arguments, parameterTypes, err := x.session.bindCall(x.ctx, node, x.prepared.ParameterTypes)
	if err != nil {
		return err
	}
	values, err := x.evaluateArguments(arguments, parameterTypes)
	if err != nil {
		return err
	}
	if err := x.RequireSuperuser("call a procedure"); err != nil {
		return err
	}
	if index := slices.IndexFunc(values, types.Datum.IsNull); index >= 0 {
		return sqlerror.New(sqlerror.NullValueNotAllowed, "argument %d of the procedure must not be NULL", index+1)
	}
	if len(x.session.transaction.log.ListEntries()) > 0 {
		// A rerun cannot undo the call, so it must not replace the earlier results with a failure.
		x.writer.Flush()
	}
	return procedure.Run(x, values)
}
