package protocol

import "tessel/internal/transport"

// ErrStagingRolledBack is a store's error for a read whose staging_ids name a staging that it has rolled back.
var ErrStagingRolledBack error = &transport.CodedError{Code: 1, Message: "the rows that the transaction has imported were rolled back because its locks expired"}
