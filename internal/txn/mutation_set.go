package txn

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
)

// A list starts with the capacity initialListLength, and becomes a tree above maxListLength.
const initialListLength, maxListLength = 6, 24

// mutationSet has at most one mutation of each key. A small transaction's are in a sorted list, which is one allocation. The zero value is empty.
type mutationSet struct {
	// list is nil once tree is not.
	list []mvcc.Mutation
	tree *btree.BTreeG[mvcc.Mutation]
	hint btree.PathHint
}

// clone takes constant time. Afterwards either set may be read while the other changes.
func (s *mutationSet) clone() mutationSet {
	if s.tree != nil {
		return mutationSet{tree: s.tree.Copy()}
	}
	return mutationSet{list: slices.Clone(s.list)}
}

func (s *mutationSet) getLength() int {
	if s.tree != nil {
		return s.tree.Len()
	}
	return len(s.list)
}

// listAll returns a copy in key order.
func (s *mutationSet) listAll() []mvcc.Mutation {
	if s.tree != nil {
		return s.tree.Items()
	}
	return slices.Clone(s.list)
}

// searchList returns the index of the first mutation at or after key.
func (s *mutationSet) searchList(key keys.Key) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.list, key, func(mutation mvcc.Mutation, key keys.Key) int { return bytes.Compare(mutation.Key, key) })
}

func (s *mutationSet) get(key keys.Key) (mvcc.Mutation, bool) {
	if s.tree != nil {
		return s.tree.Get(mvcc.Mutation{Key: key})
	} else if index, isFound := s.searchList(key); isFound {
		return s.list[index], true
	}
	return mvcc.Mutation{}, false
}

func (s *mutationSet) set(mutation mvcc.Mutation) (previous mvcc.Mutation, isReplaced bool) {
	if len(s.list) == maxListLength {
		isLess := func(a, b mvcc.Mutation) bool { return bytes.Compare(a.Key, b.Key) < 0 }
		s.tree = btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})
		for _, listed := range s.list {
			s.tree.Load(listed)
		}
		s.list = nil
	}
	if s.tree != nil {
		return s.tree.SetHint(mutation, &s.hint)
	} else if s.list == nil {
		s.list = make([]mvcc.Mutation, 0, initialListLength)
	}
	index, isFound := s.searchList(mutation.Key)
	if isFound {
		previous, s.list[index] = s.list[index], mutation
	} else {
		s.list = slices.Insert(s.list, index, mutation)
	}
	return previous, isFound
}

// ascend visits the mutations at or after key in key order, until visit returns false.
func (s *mutationSet) ascend(key keys.Key, visit func(mvcc.Mutation) bool) {
	if s.tree != nil {
		s.tree.Ascend(mvcc.Mutation{Key: key}, visit)
		return
	}
	for index, _ := s.searchList(key); index < len(s.list) && visit(s.list[index]); {
		index++
	}
}

// descend is ascend for the mutations at or before key, in reverse order.
func (s *mutationSet) descend(key keys.Key, visit func(mvcc.Mutation) bool) {
	if s.tree != nil {
		s.tree.Descend(mvcc.Mutation{Key: key}, visit)
		return
	}
	index, isFound := s.searchList(key)
	if !isFound {
		index--
	}
	for index >= 0 && visit(s.list[index]) {
		index--
	}
}
