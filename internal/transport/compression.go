package transport

import (
	"bytes"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/flate"
)

const (
	// compressionMarker starts a compressed payload. No Protobuf message starts with it, since there is no field 0.
	compressionMarker = 0
	// minCompressedBytes is the size below which a payload is one packet anyway.
	minCompressedBytes = 1 << 10
	compressionLevel   = 2
)

var compressors = sync.Pool{New: func() any {
	writer, _ := flate.NewWriter(nil, compressionLevel) // Only an invalid level fails.
	return writer
}}

// WithCompression returns the method with its large requests and responses compressed, at about 7 µs for each KiB.
// It is for lists of similar entries, and not for a method that is called through EncodeRequest.
func (m Method[Request, Response]) WithCompression() Method[Request, Response] {
	m.isCompressed = true
	return m
}

// compressMessage returns what the endpoint sends for value.
func (e endpoint) compressMessage(value message) (message, error) {
	if !e.isCompressed || value.SizeVT() < minCompressedBytes {
		return value, nil
	}
	payload, err := encodePayload(value)
	if err != nil {
		return nil, err
	}
	output, writer := bytes.NewBuffer([]byte{compressionMarker}), compressors.Get().(*flate.Writer)
	defer compressors.Put(writer)
	writer.Reset(output)
	if _, err = writer.Write(payload); err == nil {
		err = writer.Close()
	}
	return new(Payload(output.Bytes())), err
}

// decodeMessage decodes into value what the other end of the endpoint has sent.
func (e endpoint) decodeMessage(payload []byte, value message) (err error) {
	if e.isCompressed && len(payload) > 0 && payload[0] == compressionMarker {
		if payload, err = io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(payload[1:])), MaxMessageSize+1)); err != nil {
			return fmt.Errorf("decompress a message of %s: %w", e.name, err)
		} else if len(payload) > MaxMessageSize {
			return fmt.Errorf("a decompressed message of %s exceeds the limit of %d bytes", e.name, MaxMessageSize)
		}
	}
	return value.UnmarshalVT(payload)
}
