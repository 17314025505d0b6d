package catalog

import (
	"slices"
	"sync"

	"tessel/internal/schema"
)

type viewDomainCache struct {
	once      sync.Once
	hasDomain bool
	// byID maps the ID of a view to its result of GetViewDomains.
	byID sync.Map
}

// GetViewDomains returns the domain or nil for each column of view. findDomains returns nil after a failure, and otherwise runs once for a snapshot.
func (s *Snapshot) GetViewDomains(view *Relation, findDomains func() []*schema.UserType) []*schema.UserType {
	cache := &s.viewDomains
	cache.once.Do(func() {
		cache.hasDomain = slices.ContainsFunc(s.ListUserTypes(), func(relation *Relation) bool { return relation.UserType.IsDomain })
	})
	if !cache.hasDomain {
		return nil
	} else if cached, isFound := cache.byID.Load(view.ID); isFound {
		return cached.([]*schema.UserType)
	}
	domains := findDomains()
	if domains != nil {
		cache.byID.Store(view.ID, domains)
	}
	return domains
}
