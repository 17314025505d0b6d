package advisory

// StopRenewals lets the lease expire, as a stalled gateway does.
func (h *Holder) StopRenewals() { h.stopRenewals() }
