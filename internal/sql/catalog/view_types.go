package catalog

import "tessel/internal/sql/planner"

// ListDeclaredTypes is that of the planner for view. names must resolve in s, which keeps the result.
func (s *Snapshot) ListDeclaredTypes(view *Relation, names planner.Catalog) ([]planner.DeclaredType, error) {
	if cached, isFound := s.declaredTypes.Load(view.ID); isFound {
		return cached.([]planner.DeclaredType), nil
	}
	declaredTypes, err := planner.ListDeclaredTypes(names, view.View.Query)
	if err == nil {
		s.declaredTypes.Store(view.ID, declaredTypes)
	}
	return declaredTypes, err
}
