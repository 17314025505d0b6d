package protocol

import (
	"errors"
	"strings"
)

// ErrStagingRolledBack is a store's error for a read whose staging_ids name a staging that it has rolled back.
var ErrStagingRolledBack = errors.New("the rows that the transaction has imported were rolled back because its locks expired")

// IsStagingRolledBack reports whether err has the text of ErrStagingRolledBack, which is all that a call or a fragment returns of it.
func IsStagingRolledBack(err error) bool {
	return strings.Contains(err.Error(), ErrStagingRolledBack.Error())
}
