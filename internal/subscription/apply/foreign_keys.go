package apply

import (
	"context"

	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/subscription"
)

// unenforcedKeysError ends an epoch before it commits a write that may violate foreignKeys. They become NOT VALID before the next epoch.
type unenforcedKeysError struct{ foreignKeys []*catalog.ForeignKey }

func (*unenforcedKeysError) Error() string {
	return "the publisher does not enforce a valid foreign key on the subscribed rows"
}

// checkForeignKeys fails with an unenforcedKeysError if subscription.KeyMatcher.ListUnenforcedKeys has a result.
func checkForeignKeys(matcher *subscription.KeyMatcher, snapshot *catalog.Snapshot, writtenID keys.TableID, write subscription.Write) error {
	if foreignKeys := matcher.ListUnenforcedKeys(snapshot, writtenID, write); len(foreignKeys) > 0 {
		return &unenforcedKeysError{foreignKeys}
	}
	return nil
}

// invalidateForeignKeys must not run beside an open transaction of the subscription.
func (w *worker) invalidateForeignKeys(ctx context.Context, foreignKeys []*catalog.ForeignKey) error {
	if len(foreignKeys) == 0 {
		return nil
	}
	var messages []string
	err := w.Catalog.RunChange(ctx, func(_ context.Context, editor *catalog.Editor) (err error) {
		messages = nil
		for i := 0; i < len(foreignKeys) && err == nil; i++ {
			err = editor.InvalidateForeignKey(foreignKeys[i], func(message string) { messages = append(messages, message) })
		}
		return err
	})
	for i := 0; i < len(messages) && err == nil; i++ {
		w.Logger.Warn("the publisher does not enforce a foreign key on the subscribed rows", "subscription", w.claim.Name, "effect", messages[i])
	}
	return err
}
