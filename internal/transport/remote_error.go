package transport

import "errors"

// ErrorCode identifies a kind of error across nodes. Package protocol assigns the codes, and 0 is any other error.
type ErrorCode uint8

// CodedError is an error that errors.Is also finds in the RemoteError of a call whose handler has returned it.
type CodedError struct {
	Code    ErrorCode
	Message string
}

func (e *CodedError) Error() string { return e.Message }

// RemoteError is the error that a handler returned.
type RemoteError struct {
	Code    ErrorCode
	Message string
}

func (e *RemoteError) Error() string { return e.Message }

// Unwrap keeps the code if the caller is itself a handler.
func (e *RemoteError) Unwrap() error {
	if e.Code == 0 {
		return nil
	}
	return &CodedError{Code: e.Code, Message: e.Message}
}

// Is compares the codes.
func (e *CodedError) Is(target error) bool {
	coded, isCoded := target.(*CodedError)
	return isCoded && coded.Code == e.Code
}

func encodeRemoteError(err error) textPayload {
	var code ErrorCode
	if coded, isCoded := errors.AsType[*CodedError](err); isCoded {
		code = coded.Code
	}
	return textPayload(append([]byte{byte(code)}, err.Error()...))
}

func decodeRemoteError(payload []byte) *RemoteError {
	if len(payload) == 0 {
		return &RemoteError{}
	}
	return &RemoteError{Code: ErrorCode(payload[0]), Message: string(payload[1:])}
}
