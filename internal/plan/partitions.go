package plan

import (
	"fmt"

	"tessel/internal/tablepartition"
)

// Partitions is the part of a Scan whose Table is that of a tablepartition.Set. Such a scan is ordered only in a Get.
type Partitions struct {
	Set *tablepartition.Set `cbor:"-"`
	// Layouts is that of Set.
	Layouts []tablepartition.Layout `cbor:"1,keyasint"`
	// Ranges is nil, or has every value of the partition key that a row of the result can have, as if that were the primary key.
	Ranges []KeyRange `cbor:"-"`
	// FirstRows is nil unless the root of the fragment is a partial TopN by the primary key.
	FirstRows *FirstRows `cbor:"2,keyasint,omitempty"`
}

// FirstRows lets a scan end each partition after as many rows, in key order, as the TopN retains.
type FirstRows struct {
	IsReverse bool `cbor:"1,keyasint,omitempty"`
	// IsByBound is set if the first sort key is the partition key. The partitions other than the default one then count as one.
	IsByBound bool `cbor:"2,keyasint,omitempty"`
}

func (d *description) describePartitions(partitions *Partitions) {
	d.addProperty("Partitions", fmt.Sprint(len(partitions.Set.Members)))
	for _, keyRange := range partitions.Ranges {
		d.addProperty("Partition Range", d.formatRange(columnNames{partitions.Set.KeyName}, keyRange))
	}
	if first := partitions.FirstRows; first != nil && first.IsByBound {
		d.addProperty("Stops", "after the first partitions with enough rows")
	} else if first != nil {
		d.addProperty("Stops", "after the first rows of each partition")
	}
}
