//go:build !invariants && !race

package invariants

// Enabled is true with the build tag invariants or race.
const Enabled = false
