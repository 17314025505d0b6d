// Package agent connects a store to the meta group. It reports the regions that the store leads when
// they change, splits them by size and at table boundaries, executes the steps of meta's operators,
// and removes the replicas that their regions have left behind.
//
// An idle region costs nothing here: all work starts from the host's list of changes. A lost report
// or a missed removal shows as a difference between two sums of fingerprints, the store's own and the
// one in each heartbeat response. Only a lasting difference makes the agent compare all its replicas
// with the routing table.
package agent
