package protocol

// NodeID identifies one data directory of a store or meta node, or one run of a gateway. Zero means none.
type NodeID uint64

// RegionID identifies a region. IDs are never reused. Zero means none.
type RegionID uint64

// ReplicaID identifies a replica within its region's Raft group. Zero means none.
type ReplicaID uint64

// Epoch is the version of a region's descriptor.
type Epoch uint64

// TimelineBits is the number of low bits of a term or an epoch that count the changes within a timeline.
const TimelineBits = 32
