// Package clusterversion numbers the formats on disk and between nodes, so that a cluster is upgraded one node at a time.
//
// A binary can behave as each version from Oldest to Newest. The meta group keeps three versions, which only rise:
//
//   - Active rises once every node that is expected to return has a binary for it. Until then any node can be rolled back.
//     From then on meta refuses the older binaries, and each node marks its data directory so that they refuse that too.
//   - Adopted follows once every node has reported the active version, so that none writes an older format any more.
//   - Migrated follows once a gateway has run the migrations of package upgrade up to the adopted version.
//
// To change a format, add a version and raise Newest. Send or store the new form only if metaclient.Client.GetClusterVersion
// has it active, and always accept both forms. A state machine must not ask, because its replicas learn of a version at
// different times: the proposer puts the choice into the command. Data that a migration has rewritten needs no reader
// once that version is migrated, except in backups and reads of the past. The release after that raises Oldest and
// deletes the old senders. One that cannot work beside its predecessor skips a number.
package clusterversion

// Version is a cluster version. It is also the version of a data directory and of the wire format.
type Version uint32

// The versions, by the release that has introduced each.
const (
	// Release050 is the first that meta records. The releases before it count as this one, and cannot connect.
	Release050 Version = 5
)

// Oldest and Newest bound the versions as which this binary can behave. It opens the data of all earlier ones.
const (
	Oldest = Release050
	Newest = Release050
)

// Decode converts a field of a message or record, which is 0 if a release before 0.5.0 has written it.
func Decode(field uint32) Version { return max(Version(field), Release050) }

// IsCompatible reports whether this binary works beside one whose Newest is peer. The next version behaves as this one until it is active.
func IsCompatible(peer Version) bool { return Oldest <= peer && peer <= Newest+1 }
