// Package exec runs physical plans, at a gateway (Run, Open) and on a store
// (PrepareFragment, PrepareTask), with one implementation of each operator.
//
// Execution is push based. A source passes each batch to a sink, which is a chain
// of streaming operators (filter, project, join probe) that ends at the client or
// at an operator that needs all of its input (aggregate, sort, join build). A slow
// client therefore blocks the source, and a satisfied LIMIT stops it with an error
// value that only that limit recognizes.
//
// Parallelism comes from several sinks: a consumer that ignores row order creates
// one per goroutine. A small query starts no goroutine.
//
// A stage runs its operators once per hash partition of its inputs: in Tasks on the
// stores if they have retained those inputs, and otherwise at the gateway. An
// operator that spills runs itself in the same way, on further bits of the hash.
//
// Memory that grows with the input is charged to one budget per query or fragment.
// Aggregates, sorts, joins and exchanged rows spill to disk to stay within it.
// Otherwise exceeding it fails with SQLSTATE 53200.
package exec
