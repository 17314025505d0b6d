package types

import (
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

// The address families of inet's binary format.
const (
	inetFamily4 = 2
	inetFamily6 = 3
)

// NewInet returns an inet. Its string is the address length, the network, the mask length and the address,
// so that it sorts as in PostgreSQL.
func NewInet(prefix netip.Prefix) Datum {
	address := prefix.Addr().AsSlice()
	return NewString(string(slices.Concat([]byte{byte(len(address))}, prefix.Masked().Addr().AsSlice(), []byte{byte(prefix.Bits())}, address)))
}

// Inet returns the address and the mask length of an inet.
func (d Datum) Inet() netip.Prefix {
	length := int(d.text[0])
	address, _ := netip.AddrFromSlice(viewBytes(d.text[length+2:]))
	return netip.PrefixFrom(address, int(d.text[length+1]))
}

func parseInet(text string) (Datum, error) {
	prefix, err := netip.ParsePrefix(text)
	if !strings.ContainsAny(text, "/%") {
		var address netip.Addr
		address, err = netip.ParseAddr(text)
		prefix = netip.PrefixFrom(address, address.BitLen())
	}
	if err != nil {
		return Null, newSyntaxError(Inet, text)
	}
	return NewInet(prefix), nil
}

func appendInetText(buffer []byte, prefix netip.Prefix) []byte {
	if buffer = AppendAddress(buffer, prefix.Addr()); prefix.IsSingleIP() {
		return buffer
	}
	return strconv.AppendInt(append(buffer, '/'), int64(prefix.Bits()), 10)
}

// AppendAddress appends the text of address. As in PostgreSQL, an IPv4-compatible one ends in its IPv4 address.
func AppendAddress(buffer []byte, address netip.Addr) []byte {
	if bytes := address.As16(); [12]byte(bytes[:12]) == [12]byte{} && bytes[12]|bytes[13] != 0 {
		return netip.AddrFrom4([4]byte(bytes[12:])).AppendTo(append(buffer, "::"...))
	}
	return address.AppendTo(buffer)
}

func appendInetBinary(buffer []byte, prefix netip.Prefix) []byte {
	family, address := byte(inetFamily6), prefix.Addr().AsSlice()
	if prefix.Addr().Is4() {
		family = inetFamily4
	}
	return append(append(buffer, family, byte(prefix.Bits()), 0, byte(len(address))), address...)
}

func (r *binaryReader) readInet() Datum {
	family, maskLength, _ := r.readInt(1), uint8(r.readInt(1)), r.readInt(1)
	address, _ := netip.AddrFromSlice(r.readBytes(r.readInt(1)))
	prefix := netip.PrefixFrom(address, int(maskLength))
	if !prefix.IsValid() || (family == inetFamily4) != address.Is4() {
		r.isInvalid = true
		return Null
	}
	return NewInet(prefix)
}
