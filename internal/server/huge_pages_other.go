//go:build !linux

package server

import "errors"

func adviseHugePages(int64) (addressRange, error) { return addressRange{}, errors.ErrUnsupported }
