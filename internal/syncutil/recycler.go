package syncutil

import (
	"sync"

	"tessel/internal/invariants"
)

// Recycler is a typed sync.Pool, whose objects are still in the processor's cache. The zero value is ready.
type Recycler[T any] struct{ pool sync.Pool }

// Get returns an object as Put has received it, or a zero one.
func (r *Recycler[T]) Get() *T {
	if object, isFound := r.pool.Get().(*T); isFound {
		return object
	}
	return new(T)
}

// Put takes an object to which nothing else refers. With invariants it is cleared and never reused, so that a later use fails.
func (r *Recycler[T]) Put(object *T) {
	if invariants.Enabled {
		*object = *new(T)
		return
	}
	r.pool.Put(object)
}
