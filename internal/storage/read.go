package storage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/keys"
)

// ReadRecord decodes the value of key into record, and reports whether the key exists.
func ReadRecord(reader pebble.Reader, key []byte, record interface{ UnmarshalVT([]byte) error }) (bool, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, errors.Join(record.UnmarshalVT(value), closer.Close())
}

// Scan visits the keys that options selects in order, until visit returns an error. key and
// value are valid only during the call.
func Scan(reader pebble.Reader, options *pebble.IterOptions, visit func(key, value []byte) error) error {
	iterator, err := reader.NewIter(options)
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	return errors.Join(err, iterator.Close())
}

// ScanSpan is Scan of a span of engine keys.
func ScanSpan(reader pebble.Reader, span keys.Span, visit func(key, value []byte) error) error {
	return Scan(reader, &pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End}, visit)
}
