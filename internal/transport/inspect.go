package transport

import "bytes"

// FindRequests returns the method's requests in the bytes of one Write to a dialed connection,
// which holds whole frames. It lets a Network inject a fault at a chosen message.
func (m Method[Request, Response]) FindRequests(written []byte) (requests []*Request) {
	for reader := newFrameReader(bytes.NewReader(written)); ; {
		header, payload, err := reader.readFrame()
		if err != nil {
			return requests
		}
		if request := new(Request); header.kind == frameRequest && header.method == m.id && any(request).(message).UnmarshalVT(payload) == nil {
			requests = append(requests, request)
		}
	}
}
