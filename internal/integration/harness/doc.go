// Package harness has the clusters, clients and faults that several packages of integration tests share.
package harness
