// Package server wires the packages of a node into one of the three roles: meta, store or gateway.
//
// Nodes start in any order. Each waits for the others that it needs, and runs until its context ends.
package server
