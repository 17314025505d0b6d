// Package expr defines scalar SQL expressions: their tree, their type resolution
// and their evaluation, all with PostgreSQL's semantics.
//
// The planner builds trees with a Resolver, which selects overloads and inserts
// casts. A tree is immutable, serializes with CBOR, and is generic in its
// parameters. Values that vary between executions are in an Environment.
//
// There are two ways to evaluate a tree, and they give the same results:
//
//	value, err := e.Evaluate(environment, row)   // one row, no setup cost
//
//	evaluator := expr.Compile(e, environment)    // batches, one goroutine
//	values, err := evaluator.Evaluate(batch)
//	rows, err := evaluator.Select(batch, nil)    // rows where e is true
//
// Arguments of CASE, COALESCE, AND and OR are evaluated from left to right, and
// only for the rows that need them. So `CASE WHEN b <> 0 THEN a / b END` never
// raises a division by zero.
//
// Each function has one scalar definition (functions_*.go), which the compiler
// lifts to vectors. Hot functions also have a kernel (kernel_*.go), a typed loop
// that may decline a batch, for example on overflow. The scalar definition then
// computes the batch, so only scalar definitions raise errors.
package expr
