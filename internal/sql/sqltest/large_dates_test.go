package sqltest

import "testing"

func TestComparisonsBeyondTimestampRange(t *testing.T) { compareOnCluster(t, "large_dates") }
