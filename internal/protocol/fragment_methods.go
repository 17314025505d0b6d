package protocol

import "tessel/internal/transport"

// StoreRunFragment returns one page of a query fragment's result.
var StoreRunFragment = transport.NewMethod[FragmentRequest, FragmentResponse]("store.RunFragment", transport.ClassBulk)
