package session

import "tessel/internal/sql/catalog"

// FinishReferencedKeys implements system.State.
func (x *execution) FinishReferencedKeys(earlier *catalog.Snapshot) {
	if err := x.newBuilder().FinishReferencedKeys(x.ctx, earlier); err != nil {
		x.session.engine.config.Logger.Info("the indexes of the restored referenced keys will be built in the background", "error", err)
	}
}
