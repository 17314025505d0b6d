package memory_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func TestKeyRangesStayWithinThePool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
		f.First.Run(`CREATE TABLE items (tenant text, a int, b int, PRIMARY KEY (tenant, a, b));
			INSERT INTO items SELECT repeat('x', 1000), a, b FROM generate_series(0, 2) a, generate_series(0, 2) b`)
		formatList := func(length int) string {
			return f.First.Run(fmt.Sprintf("SELECT 'ANY (' || quote_literal(array_agg(i)) || ')' FROM generate_series(1, %d) i", length))
		}
		formatProduct := func(tenantLength, listLength int) string {
			return fmt.Sprintf("tenant = repeat('x', %d) AND a = %s AND b = %[2]s", tenantLength, formatList(listLength))
		}
		var operands []string
		for i := range 25 {
			operands = append(operands, formatProduct(1000+i, 100))
		}
		for _, condition := range []string{formatProduct(1000, 500), strings.Join(operands, " OR ")} {
			initialBytes := harness.ReadHeapStatistics().TotalAlloc
			f.First.RequireResult("SELECT a, b FROM items WHERE "+condition+" ORDER BY a, b", "1|1\n1|2\n2|1\n2|2")
			assert.Less(t, harness.ReadHeapStatistics().TotalAlloc, initialBytes+250<<20)
		}
		f.First.RequireError("SELECT count(*) FROM items WHERE tenant = repeat('x', 1000) AND a = "+formatList(100_000), sqlerror.OutOfMemory)
		f.First.RequireResult("SELECT count(*) FROM items WHERE tenant = 'x' AND a = "+formatList(100_000), "0")
	})
}

func TestConcurrentKeyListsDoNotFillThePool(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE items (tenant text, id int, PRIMARY KEY (tenant, id)); INSERT INTO items VALUES (repeat('x', 1000), 2)")
		f.First.Run("BEGIN")
		for i := range 40 {
			f.First.Run(fmt.Sprintf("DECLARE c%d CURSOR FOR SELECT id FROM items WHERE tenant = repeat('x', 1000) AND id = ANY ('{%s2}'); FETCH c%[1]d", i, strings.Repeat("1,", 2500)))
		}
	})
}
