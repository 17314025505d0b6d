package protocol

import "tessel/internal/transport"

// CopyCatalog asks a gateway for its cached catalog.
var CopyCatalog = transport.NewMethod[CopyCatalogRequest, CatalogCopy]("gateway.CopyCatalog", transport.ClassBulk)
