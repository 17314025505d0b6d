package session

import "tessel/internal/admission"

// waitAtGate precedes the first snapshot of a transaction. A rerun has passed the gate before, and may hold row locks.
func (x *execution) waitAtGate() error {
	if x.pipeline == nil {
		return nil
	}
	class := admission.GateWrite
	if x.prepared.statement.isReadOnly() {
		class = admission.GateQuery
	}
	return x.session.engine.config.Gate.Wait(x.ctx, class)
}
