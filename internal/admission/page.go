package admission

const (
	// minPageBytes is the size of a page that needs no reservation.
	minPageBytes = 128 << 10
	// Pages leave 1/pageSlackDivisor of the pool to the growth of other accounts.
	pageSlackDivisor = 4
)

// ReservePage returns the size of the next page of a reader that has copyCount copies of it: maxBytes, for which
// it reserves the memory, or less if the pool is short. It never waits, so readers on different nodes may depend on each other.
func (a *MemoryAccount) ReservePage(maxBytes, copyCount int) (pageBytes int) {
	a.EndReservation()
	sizeBytes := int64(maxBytes * copyCount)
	if a.Pool == nil || maxBytes <= minPageBytes || a.GetAvailable()-sizeBytes >= a.Pool.limit/pageSlackDivisor && a.TryReserve(Demand{SizeBytes: sizeBytes}) {
		return maxBytes
	}
	return minPageBytes
}
