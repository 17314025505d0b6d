// Package plan defines physical query plans: trees of Nodes that the planner
// builds and package exec runs.
//
// A plan is immutable and generic in its parameters, so one plan serves every
// execution of a prepared statement. Build nodes with the constructors, which
// compute the output types. An expression's columns are those of the node's
// input, unless its field says otherwise.
//
// The gateway runs the tree down to its Gather nodes. The first input of a Gather
// is a fragment, which runs on every store that has a part of the table:
//
//	Sort                          gateway
//	  Aggregate                   gateway: merges the partial results
//	    Gather
//	      Aggregate (partial)     stores
//	        Join                  stores
//	          Scan                stores
//	          Broadcast           stores: the rows of the Gather's second input
//	      Gather                  gateway, before the fragment is sent
//	        Scan                  stores
//
// The stores see disjoint parts of the table, cut at arbitrary keys. So a fragment
// holds only operators whose result over a union of parts can be derived from the
// results over the parts.
//
// Operators that need all rows of a key together run in a Stage, whose fragment has
// Exchange nodes as its leaves. Distribute adds the stages to a finished plan:
//
//	Stage
//	  Join                      stores, once per partition
//	    Exchange                the rows of the Stage's third input
//	    Exchange                the rows of its second input
//	  Gather                    the stores retain the rows
//	  Gather
package plan
