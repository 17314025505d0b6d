// Package protocol defines the messages that nodes exchange and store, and the transport methods
// that carry them. The connection handshake of package transport carries the wire format's version.
//
// Protobuf fields hold plain integers; Go code converts them to the distinct types of ids.go at the
// boundary. Run go generate after changing a .proto file.
package protocol

//go:generate go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate
