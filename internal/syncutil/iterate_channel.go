package syncutil

import (
	"context"
	"iter"
)

// IterateChannel runs produce on a goroutine, and returns the values that it sends and then its error, if
// there is one. If the loop ends early, produce is canceled. It has always returned when the loop has ended.
func IterateChannel[Value any](ctx context.Context, produce func(context.Context, chan<- Value) error) iter.Seq2[Value, error] {
	return func(yield func(Value, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		values := make(chan Value)
		var err error
		go func() {
			defer close(values)
			err = produce(ctx, values)
		}()
		defer func() {
			cancel()
			for range values { // Wait for the goroutine to return.
			}
		}()
		for value := range values {
			if !yield(value, nil) {
				return
			}
		}
		if err != nil {
			var zero Value
			yield(zero, err)
		}
	}
}
