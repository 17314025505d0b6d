package catalog

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestMayMention(t *testing.T) {
	longName := strings.Repeat("n", 63)
	for _, test := range []struct {
		text, schemaName, name string
		expected               bool
	}{
		{"nextval('ids')", "public", "ids", true},
		{"nextval($$ids$$)", "public", "ids", true},
		{`nextval(e'\tids')`, "public", "ids", true},
		{`nextval('"public"."ids"')`, "public", "IDs", true},
		{"nextval('public . ids')", "public", "ids", true},
		{"nextval('a.ids') + nextval('ids')", "public", "ids", true},
		{`nextval(u&'\0069ds')`, "public", "ids", true},
		{`nextval('"it''s"')`, "public", "it's", true},
		{`nextval('"a b"."c d"')`, "a b", "c d", true},
		{"'x'::tenant /* comment */ . state", "tenant", "state", true},
		{"'x'::" + longName + "_tail", "public", longName, true},
		{"nextval('tenant1.ids')", "tenant2", "ids", false},
		{"nextval('tenant10.ids')", "tenant1", "ids", false},
		{"nextval('ids')", "tenant", "ids", false},
		{`nextval('"tenant"."ids"')`, "public", "ids", false},
		{"nextval('orders_id_seq')", "public", "id", false},
	} {
		assert.Equal(t, test.expected, mayMention(test.text, test.schemaName, test.name), "%+v", test)
	}
}
